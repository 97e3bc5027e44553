set_property(DIRECTORY PROPERTY LABELS computes)

# The protocol once more, with the switch that removes guards. Nothing else has it. The linker is
# given these objects first, and so takes from the usual libraries only what they lack.
tenure_planted_files(pod_sources ${PROJECT_SOURCE_DIR}/src/pod)
add_library(tenure_planted OBJECT ${pod_sources})
set_target_properties(tenure_planted PROPERTIES UNITY_BUILD_MODE GROUP)
foreach(folder memory consensus ownership replica)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${folder}/*.cc)
  set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${folder})
  target_sources(tenure_planted PRIVATE ${sources})
endforeach()
target_compile_definitions(tenure_planted PUBLIC TENURE_PLANTED_BUGS)
target_link_libraries(tenure_planted PUBLIC tenure_sim)

set(PARTS_planted 4)
tenure_tests(planted tenure_allocator tenure_planted pod_harness replica_stage)
target_sources(planted_test PRIVATE ../consensus/cell.cc)
add_test(NAME planted_switch_is_not_released
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/no-switch-in $<TARGET_FILE:planted_test> ${PROJECT_BINARY_DIR}/bin)
