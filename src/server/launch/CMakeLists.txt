tenure_library(launch tenure_config tenure_fabric tenure_disk tenure_pod tenure_proto OpenSSL::Crypto
               absl::strings)
set_source_files_properties(programs.cc PROPERTIES
  COMPILE_DEFINITIONS TENURE_BUILD_BIN="${PROJECT_BINARY_DIR}/bin")
