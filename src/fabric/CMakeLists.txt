find_package(spdlog REQUIRED GLOBAL)
tenure_library(fabric tenure_pod tenure_memory spdlog::spdlog absl::any_invocable sodium)
file(GLOB link_sources CONFIGURE_DEPENDS link/*.cc)
target_sources(tenure_fabric PRIVATE ${link_sources})

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/disk/CMakeLists.txt)
  add_subdirectory(disk)
endif()
