set_property(DIRECTORY PROPERTY LABELS computes)

tenure_tests(ownership tenure_ownership)
