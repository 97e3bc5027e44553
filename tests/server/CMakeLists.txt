tenure_tests(server tenure_launch tenure_config)
# The rest of their folders would bring the daemon's own gRPC and allocator.
target_sources(server_test PRIVATE ${PROJECT_SOURCE_DIR}/src/server/api/lazy_engine.cc
                                   ${PROJECT_SOURCE_DIR}/src/server/daemon/log_writer.cc)
tenure_pytests(server)
