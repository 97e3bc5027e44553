# The protocol and the simulator once more, with the switch that removes guards. Nothing else has it.
add_library(tenure_planted STATIC)
set_target_properties(tenure_planted PROPERTIES UNITY_BUILD_MODE GROUP)
foreach(folder base memory consensus ownership pod lab/sim)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${folder}/*.cc)
  cmake_path(GET folder FILENAME group)
  set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${group})
  target_sources(tenure_planted PRIVATE ${sources})
endforeach()
target_compile_definitions(tenure_planted PUBLIC TENURE_PLANTED_BUGS)
target_include_directories(tenure_planted PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tenure_planted PUBLIC $<TARGET_PROPERTY:tenure_base,INTERFACE_LINK_LIBRARIES>)

tenure_tests(planted tenure_planted)
add_test(NAME planted_switch_is_not_released
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/no-switch-in $<TARGET_FILE:planted_test> ${PROJECT_BINARY_DIR}/bin)
