tenure_tests(server tenure_launch tenure_config)
tenure_pytests(server)

add_executable(api_cost benchmarks/api_cost.cc)
target_link_libraries(api_cost PRIVATE tenure_launch)
