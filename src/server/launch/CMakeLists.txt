tenure_library(launch tenure_config tenure_daemon tenure_fabric tenure_disk tenure_colocation
               tenure_proto tenure_tls absl::strings)
target_compile_definitions(tenure_launch PRIVATE TENURE_BUILD_BIN="${PROJECT_BINARY_DIR}/bin")
