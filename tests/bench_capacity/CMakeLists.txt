# A benchmark, not a test: see journal/bench.md.
add_executable(bench_capacity capacity_main.cc)
target_link_libraries(bench_capacity PRIVATE tenure_bench)
