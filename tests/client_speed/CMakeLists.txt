# A benchmark, so it is built but never run as a test.
add_executable(client-speed client_speed.cc)
target_link_libraries(client-speed PRIVATE tenure_client tenure_launch)
set_target_properties(client-speed PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
