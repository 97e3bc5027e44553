set_property(DIRECTORY PROPERTY LABELS computes)

file(GLOB harness CONFIGURE_DEPENDS harness/*.cc)
add_library(pod_harness STATIC ${harness})
tenure_test_code(pod_harness)
target_link_libraries(pod_harness PUBLIC tenure_pod tenure_memory absl::strings)
set_source_files_properties(harness/player.cc PROPERTIES
  COMPILE_DEFINITIONS SCRIPTS_DIR="${CMAKE_CURRENT_SOURCE_DIR}/scripts")

tenure_tests(pod pod_harness)
target_sources(pod_test PRIVATE ../consensus/cell.cc)

add_executable(pod_scripts scripts/main.cc)
tenure_test_code(pod_scripts)
target_link_libraries(pod_scripts PRIVATE pod_harness)
add_test(NAME pod_scripts COMMAND pod_scripts --gtest_brief=1)
