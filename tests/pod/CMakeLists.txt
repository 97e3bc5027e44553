tenure_tests(pod tenure_pod)

file(GLOB harness CONFIGURE_DEPENDS harness/*.cc)
add_executable(pod_scripts ${harness})
tenure_test_code(pod_scripts)
target_link_libraries(pod_scripts PRIVATE tenure_pod tenure_memory absl::strings)
target_compile_definitions(pod_scripts PRIVATE SCRIPTS_DIR="${CMAKE_CURRENT_SOURCE_DIR}/scripts")
add_test(NAME pod_scripts COMMAND pod_scripts --gtest_brief=1)
set_tests_properties(pod_scripts PROPERTIES LABELS computes)
