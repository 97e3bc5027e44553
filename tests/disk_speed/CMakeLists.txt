# Not a test, since it measures time. docs/memory-host.md says how to run it.
find_package(benchmark QUIET)
if(benchmark_FOUND)
  add_executable(disk_speed disk_speed.cc)
  target_link_libraries(disk_speed PRIVATE tenure_disk benchmark::benchmark_main)
endif()
