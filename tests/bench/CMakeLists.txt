tenure_tests(bench tenure_bench)
tenure_pytests(bench)
