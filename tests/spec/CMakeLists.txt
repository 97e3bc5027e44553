set_property(DIRECTORY PROPERTY LABELS computes)

# A test for each configuration of the model, but for the long ones.
set(checks ${PROJECT_SOURCE_DIR}/spec/checks.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${checks})
file(STRINGS ${checks} tables REGEX "^\\[[a-z-]+\\]$")
list(FILTER tables EXCLUDE REGEX "^\\[long-")
foreach(table ${tables})
  string(REGEX REPLACE "[][]" "" name ${table})
  add_test(NAME spec-${name} COMMAND ${PROJECT_SOURCE_DIR}/spec/check --jobs 1 ${name})
endforeach()
