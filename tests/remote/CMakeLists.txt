tenure_tests(remote tenure_remote)
