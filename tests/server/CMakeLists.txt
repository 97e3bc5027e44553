tenure_tests(server tenure_launch tenure_config)
# The rest of its folder would bring the daemon's own gRPC.
target_sources(server_test PRIVATE ${PROJECT_SOURCE_DIR}/src/server/api/lazy_engine.cc)
tenure_pytests(server)
