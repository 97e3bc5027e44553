find_package(spdlog REQUIRED GLOBAL)
tenure_library(fabric tenure_pod spdlog::spdlog absl::any_invocable sodium)

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/disk/CMakeLists.txt)
  add_subdirectory(disk)
endif()
