find_package(PkgConfig REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tenure_library(config tenure_base PkgConfig::SODIUM)
# toml_library.cc holds the parser, once for all.
target_compile_definitions(tenure_config PUBLIC TOML_HEADER_ONLY=0 TOML_SHARED_LIB=1)
set_source_files_properties(toml_library.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
