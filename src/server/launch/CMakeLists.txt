tenure_library(launch tenure_config tenure_daemon tenure_fabric tenure_disk tenure_colocation
               tenure_proto tenure_tls absl::strings)
# Only one file is told the path, so that ccache can give another clone the rest.
set_source_files_properties(daemons.cc PROPERTIES
  COMPILE_DEFINITIONS TENURE_BUILD_BIN="${PROJECT_BINARY_DIR}/bin")
