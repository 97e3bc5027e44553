tenure_tests(server tenure_launch tenure_config tenure_daemon)
set(PARTS_server-archive 3)
set(PARTS_server-old_machines 2)
tenure_pytests(server)
