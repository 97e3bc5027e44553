add_executable(api_cost benchmarks/api_cost.cc)
target_link_libraries(api_cost PRIVATE tenure_launch)

add_executable(callback_ping benchmarks/callback_ping.cc)
target_link_libraries(callback_ping PRIVATE tenure_api)
