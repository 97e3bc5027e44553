# The promise check is run by hand. This is the only program that it needs beyond those that ship.
add_executable(print-tables print_tables.cc)
target_link_libraries(print-tables PRIVATE tenure_client)
add_test(NAME promise-check-rules COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/self-test)
