find_package(OpenSSL REQUIRED GLOBAL)

add_subdirectory(colocation)
add_subdirectory(config)
add_subdirectory(diagnosis)
add_subdirectory(tls)
add_subdirectory(daemon)
add_subdirectory(api)
add_subdirectory(http)
add_subdirectory(launch)
add_subdirectory(backup)

tenure_program(tenure-server server_main.cc tenure_daemon tenure_http tenure_api)
tenure_program(tenure-memory memory_main.cc tenure_daemon tenure_disk tenure_memory)
# Whatever can launch a pod needs both daemons.
add_dependencies(tenure_launch tenure-server tenure-memory)
