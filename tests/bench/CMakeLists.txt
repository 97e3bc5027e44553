tenure_tests(bench tenure_bench)
tenure_pytests(bench)
# The longest of all begins first.
set_tests_properties(bench-scenarios PROPERTIES COST 1000)
