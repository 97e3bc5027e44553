# Programs that time one part. They are not tests, and only `make benchmarks` builds them.
add_custom_target(benchmarks)

# tenure_benchmark(NAME DEPENDENCY...): NAME.cc, as build/benchmarks/NAME.
function(tenure_benchmark name)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
  add_dependencies(benchmarks ${name})
endfunction()

tenure_benchmark(client_speed tenure_client tenure_launch)
tenure_benchmark(create_shards tenure_bench_pod)
tenure_benchmark(drop_candidates tenure_bench_pod)
tenure_benchmark(last_process tenure_client tenure_launch)
tenure_benchmark(replica_failover tenure_client tenure_launch tenure-replica)
target_sources(replica_failover PRIVATE replica_failover_daemon.cc)
tenure_benchmark(leader_speed tenure_pod tenure_allocator)
tenure_benchmark(table_speed tenure_ownership tenure_allocator)
tenure_benchmark(view_speed tenure_ownership tenure_allocator)

# The smallest storage daemon, for tools/measure-idle-link.
add_executable(serve EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/examples/serve-c/serve.c)
target_link_libraries(serve PRIVATE tenure_serve)
add_dependencies(benchmarks serve)

# `make build` does not install this library.
find_package(benchmark QUIET)
if(benchmark_FOUND)
  tenure_benchmark(disk_speed tenure_disk benchmark::benchmark_main)
  tenure_benchmark(replica_speed tenure_replica benchmark::benchmark_main)
endif()
