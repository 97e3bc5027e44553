set_property(DIRECTORY PROPERTY LABELS computes)

tenure_tests(consensus tenure_consensus tenure_memory)
