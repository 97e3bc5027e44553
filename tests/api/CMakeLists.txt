tenure_tests(api tenure_api)
