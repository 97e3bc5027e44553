tenure_pytests(documents python_client)

# The README's bench is of a full pod, whose pace is chosen for all of the machine's cores.
include(ProcessorCount)
ProcessorCount(cores)
math(EXPR most_of_them "${cores} / 2 + 1")
set_tests_properties(documents-commands PROPERTIES PROCESSORS ${most_of_them})
