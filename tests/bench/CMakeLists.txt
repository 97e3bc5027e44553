tenure_tests(bench tenure_bench)
