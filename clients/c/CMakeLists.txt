# The library for storage daemons. `cmake --install build --component serve` installs it.
tenure_library(serve PkgConfig::NGHTTP2 OpenSSL::SSL)
target_include_directories(tenure_serve PUBLIC include)
set_target_properties(tenure_serve PROPERTIES POSITION_INDEPENDENT_CODE ON)
add_dependencies(programs tenure_serve)

configure_file(tenure-serve.pc.in tenure-serve.pc @ONLY)
install(TARGETS tenure_serve ARCHIVE DESTINATION lib COMPONENT serve)
install(FILES include/tenure/serve.h ${PROJECT_SOURCE_DIR}/proto/tenure.proto
        DESTINATION include/tenure COMPONENT serve)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tenure-serve.pc DESTINATION lib/pkgconfig COMPONENT serve)
