tenure_tests(sim tenure_sim)
