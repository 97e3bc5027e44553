find_package(OpenSSL REQUIRED GLOBAL)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
tenure_library(client OpenSSL::SSL PkgConfig::NGHTTP2 tenure_base tenure_proto)
file(GLOB wire CONFIGURE_DEPENDS wire/*.cc)
target_sources(tenure_client PRIVATE ${wire})
# The archive has its own copy of the code that folds records, so users need name no more archives.
target_sources(tenure_client PRIVATE $<TARGET_OBJECTS:tenure_ownership>
                                     $<TARGET_OBJECTS:tenure_consensus>)
set(installed tenure_client tenure_base tenure_proto)

# `cmake --install build --component client` installs it for find_package(Tenure) and pkg-config.
include(CMakePackageConfigHelpers)
set(package lib/cmake/Tenure)
target_compile_features(tenure_client PUBLIC cxx_std_20)
set_target_properties(tenure_client PROPERTIES EXPORT_NAME client)
# So that it can go into a user's shared library. Without the option, that would keep the compiler
# from inlining these functions, in the daemons too.
foreach(library ${installed} tenure_ownership tenure_consensus)
  set_target_properties(${library} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(${library} PRIVATE -fno-semantic-interposition)
endforeach()
write_basic_package_version_file(TenureConfigVersion.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS ${installed} EXPORT Tenure
        ARCHIVE DESTINATION lib COMPONENT client INCLUDES DESTINATION include)
install(SCRIPT ${PROJECT_SOURCE_DIR}/cmake/InstallHeaders.cmake COMPONENT client)
install(CODE "tenure_install_headers(${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_BINARY_DIR}/installed
                                     client/client.h client/keep_alive.h client/primaries.h)" COMPONENT client)
install(FILES ${PROJECT_BINARY_DIR}/proto/tenure.pb.h ${PROJECT_SOURCE_DIR}/proto/tenure.proto
        DESTINATION include/tenure COMPONENT client)
configure_file(${PROJECT_SOURCE_DIR}/cmake/tenure.pc.in tenure.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tenure.pc DESTINATION lib/pkgconfig COMPONENT client)
install(EXPORT Tenure FILE TenureTargets.cmake NAMESPACE Tenure::
        DESTINATION ${package} COMPONENT client)
install(FILES ${PROJECT_SOURCE_DIR}/cmake/TenureConfig.cmake ${PROJECT_SOURCE_DIR}/cmake/Grpc.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/TenureConfigVersion.cmake
        DESTINATION ${package} COMPONENT client)
