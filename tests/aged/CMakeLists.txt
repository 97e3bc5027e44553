tenure_tests(aged tenure_sim)
