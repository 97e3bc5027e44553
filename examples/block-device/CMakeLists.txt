# Tenure's own build includes this folder. Copied elsewhere, it uses the installed libraries.
cmake_minimum_required(VERSION 3.25)
if(NOT TARGET Tenure::client)
  project(BlockDevice LANGUAGES CXX)
  find_package(Tenure 0.6 REQUIRED)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(REPLICA REQUIRED IMPORTED_TARGET tenure-replica)
  add_library(tenure-replica ALIAS PkgConfig::REPLICA)
endif()
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_UNITY_BUILD OFF)

add_library(block-common STATIC config.cc directory.cc route.cc wire.cc)
target_link_libraries(block-common PUBLIC Tenure::client PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto)

add_executable(block-daemon asking.cc copy.cc daemon.cc disk.cc fill.cc label.cc network.cc volume_file.cc)
target_link_libraries(block-daemon PRIVATE block-common tenure-replica OpenSSL::Crypto spdlog::spdlog)

add_library(block-gateway MODULE attachment.cc gateway.cc)
target_link_libraries(block-gateway PRIVATE block-common)
set_target_properties(block-gateway PROPERTIES PREFIX "")
# gRPC's threads outlive the plugin, so its code must stay when nbdkit unloads it.
target_link_options(block-gateway PRIVATE LINKER:-z,nodelete)

add_executable(block-preempt preempt.cc)
target_link_libraries(block-preempt PRIVATE block-common)

add_custom_target(block-device DEPENDS block-daemon block-gateway block-preempt)
