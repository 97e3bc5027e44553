tenure_tests(bench tenure_bench)
set(PARTS_bench-scenarios 3)
tenure_pytests(bench)
