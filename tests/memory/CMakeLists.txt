set_property(DIRECTORY PROPERTY LABELS computes)

tenure_tests(memory tenure_memory)
