add_executable(list-records list_records.cc)
target_link_libraries(list-records PRIVATE tenure_backup)

set(PARTS_stored-opening 6)
tenure_pytests(stored python_client)
