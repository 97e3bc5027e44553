tenure_tests(fabric tenure_fabric)
