tenure_tests(memory tenure_memory)
