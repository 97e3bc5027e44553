tenure_tests(client tenure_client)
