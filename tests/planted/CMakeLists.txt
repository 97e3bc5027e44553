# The protocol and the simulator once more, with the switch that removes guards. Nothing else has it.
set(patterns base memory consensus ownership pod lab/sim)
list(TRANSFORM patterns REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1/*.cc")
file(GLOB sources CONFIGURE_DEPENDS ${patterns})
add_library(tenure_planted STATIC ${sources})
target_compile_definitions(tenure_planted PUBLIC TENURE_PLANTED_BUGS)
target_include_directories(tenure_planted PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tenure_planted PUBLIC $<TARGET_PROPERTY:tenure_base,INTERFACE_LINK_LIBRARIES>)

tenure_tests(planted tenure_planted)
add_test(NAME planted_switch_is_not_released
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/no-switch-in $<TARGET_FILE:planted_test> ${PROJECT_BINARY_DIR}/bin)
