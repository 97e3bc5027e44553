# Not a test: it measures the fabric alone. Run it with --help.
add_executable(fabric_benchmark benchmark.cc ../fabric/rig.cc)
target_include_directories(fabric_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fabric_benchmark PRIVATE tenure_fabric)
