find_package(PkgConfig REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tenure_library(config tenure_base PkgConfig::SODIUM)
# toml_library.cc holds the parser, once for all.
target_compile_definitions(tenure_config PUBLIC TOML_HEADER_ONLY=0 TOML_SHARED_LIB=1)
set_source_files_properties(toml_library.cc release.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

set(version_file ${CMAKE_CURRENT_BINARY_DIR}/version.cc)
add_custom_target(find_commit BYPRODUCTS ${version_file} VERBATIM
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DROOT=${PROJECT_SOURCE_DIR}
          -DOUT=${version_file} -P ${PROJECT_SOURCE_DIR}/cmake/Version.cmake)
add_dependencies(tenure_config find_commit)
target_sources(tenure_config PRIVATE ${version_file})
set_source_files_properties(${version_file} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
