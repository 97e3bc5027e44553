# Tenure's own build includes this folder. Copied elsewhere, it uses the installed libraries.
cmake_minimum_required(VERSION 3.25)
if(NOT TARGET Tenure::client)
  project(BlockDevice LANGUAGES CXX)
  find_package(Tenure 0.6 REQUIRED)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(SERVE REQUIRED IMPORTED_TARGET tenure-serve)
  add_library(tenure_serve ALIAS PkgConfig::SERVE)
endif()
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_UNITY_BUILD OFF)

add_library(block-common STATIC config.cc route.cc wire.cc)
target_link_libraries(block-common PUBLIC Tenure::client tenure_serve
                      PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto)

add_executable(block-daemon copy.cc daemon.cc interim.cc primary.cc proposals.cc refill.cc tenures.cc)
target_link_libraries(block-daemon PRIVATE block-common OpenSSL::Crypto spdlog::spdlog)

add_library(block-gateway MODULE attachment.cc gateway.cc)
target_link_libraries(block-gateway PRIVATE block-common)
set_target_properties(block-gateway PROPERTIES PREFIX "")
# gRPC's threads outlive the plugin, so its code must stay when nbdkit unloads it.
target_link_options(block-gateway PRIVATE LINKER:-z,nodelete)

add_executable(block-preempt preempt.cc)
target_link_libraries(block-preempt PRIVATE block-common)

add_custom_target(block-device DEPENDS block-daemon block-gateway block-preempt)
