# tenure_later_release(VERSION PROTOCOL FORMAT PROGRAM...): the same objects, linked again with
# higher numbers, in a folder of that version's name.
function(tenure_later_release version protocol format)
  set(name ${CMAKE_CURRENT_BINARY_DIR}/version-${version}.cc)
  file(CONFIGURE OUTPUT ${name} CONTENT [[
#include "server/config/version.h"
const char* tenure::server::program_version() { return "@version@"; }
]] @ONLY)
  add_library(release-${version} OBJECT ${PROJECT_SOURCE_DIR}/src/server/config/release.cc ${name})
  target_link_libraries(release-${version} PRIVATE tenure_base)
  target_compile_definitions(release-${version} PRIVATE
    "TENURE_RELEASE=fabric::kWireVersion+${protocol},pod::kNewestFormat+${format}")
  foreach(program ${ARGN})
    add_executable(${program}-${version} $<TARGET_OBJECTS:${program}>)
    get_target_property(libraries ${program} LINK_LIBRARIES)
    target_link_libraries(${program}-${version} PRIVATE release-${version} ${libraries})
    target_link_options(${program}-${version} PRIVATE LINKER:--as-needed,--strip-debug)
    set_target_properties(${program}-${version} PROPERTIES OUTPUT_NAME ${program}
      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${version})
  endforeach()
endfunction()

# The first has a new protocol, and the second a new format too.
tenure_later_release(90.0.0 1 0 tenure tenure-server tenure-memory)
tenure_later_release(91.0.0 2 1 tenure tenure-server tenure-memory)

set(PARTS_upgrade-before_the_switch 2)
set(PARTS_upgrade-faults 4)
set(PARTS_upgrade-switch 2)
tenure_pytests(upgrade)
