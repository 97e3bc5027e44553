# Installed with the client library. find_package(Tenure) gives the target Tenure::client.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(fmt)
find_dependency(OpenSSL)
find_dependency(PkgConfig)
include(${CMAKE_CURRENT_LIST_DIR}/Grpc.cmake)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET libnghttp2)
include(${CMAKE_CURRENT_LIST_DIR}/TenureTargets.cmake)
