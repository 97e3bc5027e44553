set_property(DIRECTORY PROPERTY LABELS computes)

# The configurations of a model that `make test` searches: all but the long ones.
function(short_configurations variable checks)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${checks})
  file(STRINGS ${checks} tables REGEX "^\\[[a-z-]+\\]$")
  list(FILTER tables EXCLUDE REGEX "^\\[long-")
  list(TRANSFORM tables REPLACE "[][]" "")
  set(${variable} ${tables} PARENT_SCOPE)
endfunction()

short_configurations(names ${PROJECT_SOURCE_DIR}/spec/checks.toml)
foreach(name ${names})
  add_test(NAME spec-${name} COMMAND ${PROJECT_SOURCE_DIR}/spec/check --jobs 1 ${name})
endforeach()

set(copies ${PROJECT_SOURCE_DIR}/spec/copies)
file(GLOB sources CONFIGURE_DEPENDS ${copies}/*.cc)
add_executable(check-copies ${sources})
target_compile_definitions(check-copies PRIVATE TENURE_COPIES_CHECKS="${copies}/checks.toml")
target_link_libraries(check-copies PRIVATE fmt::fmt absl::flat_hash_map absl::flat_hash_set)
# Its libraries are most of what there is to compile, and none of what there is to run.
set_source_files_properties(${copies}/main.cc PROPERTIES
  COMPILE_OPTIONS "${TENURE_TEST_FLAGS}" SKIP_UNITY_BUILD_INCLUSION ON)

short_configurations(names ${copies}/checks.toml)
foreach(name ${names})
  add_test(NAME spec-copies-${name} COMMAND check-copies ${name})
endforeach()

get_property(tests DIRECTORY PROPERTY TESTS)
tenure_order_tests(${tests})
