# The replica library behind its C header. It is shared, so that Python can load it, and is installed
# with `--component serve`.
file(GLOB sources CONFIGURE_DEPENDS *.cc ${PROJECT_SOURCE_DIR}/src/replica/*.cc)
add_library(tenure-replica SHARED ${sources} ${PROJECT_SOURCE_DIR}/src/base/check.cc
  ${PROJECT_SOURCE_DIR}/src/base/bytes.cc)
target_include_directories(tenure-replica PUBLIC include ../c/include PRIVATE ../c ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tenure-replica PRIVATE tenure_serve fmt::fmt absl::strings absl::flat_hash_map absl::flat_hash_set absl::inlined_vector)
target_link_options(tenure-replica PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map,--as-needed,--disable-new-dtags)
target_compile_options(tenure-replica PRIVATE -fno-semantic-interposition)
# Where `make dist` puts the libraries that it needs.
set_target_properties(tenure-replica PROPERTIES
  INSTALL_RPATH $ORIGIN/tenure-runtime BUILD_WITH_INSTALL_RPATH ON)
add_dependencies(programs tenure-replica)

configure_file(tenure-replica.pc.in tenure-replica.pc @ONLY)
install(TARGETS tenure-replica LIBRARY DESTINATION lib COMPONENT serve)
install(FILES include/tenure/replica.h DESTINATION include/tenure COMPONENT serve)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tenure-replica.pc DESTINATION lib/pkgconfig COMPONENT serve)
