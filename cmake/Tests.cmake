# tools/test goes by four labels. A test marked `pods` needs only the programs, and mostly waits for
# them. One marked `computes` never looks at a clock, and if it also `sweeps` it uses every core.
# One marked `alone` needs the whole machine. Any other test needs no label.
find_package(GTest REQUIRED)

# Every test that opens a port or starts a pod runs under this.
set(TENURE_ISOLATED ${PROJECT_SOURCE_DIR}/tools/isolated)

# The longest tests begin first, and in a new build ctest has no times to go by. A test that this
# file does not list yet counts as a long one.
set(TENURE_LONG_TEST_COST 100)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/seconds.txt)
file(STRINGS ${PROJECT_SOURCE_DIR}/tests/seconds.txt lines REGEX "^[^#]")
foreach(line ${lines})
  string(REGEX MATCH "^(.+) ([0-9]+)$" line ${line})
  set(SECONDS_${CMAKE_MATCH_1} ${CMAKE_MATCH_2})
endforeach()

# tenure_order_tests(TEST...): gives each its place in a run.
function(tenure_order_tests)
  foreach(test ${ARGN})
    if(NOT DEFINED SECONDS_${test})
      set(SECONDS_${test} ${TENURE_LONG_TEST_COST})
    endif()
    set_tests_properties(${test} PROPERTIES COST ${SECONDS_${test}})
  endforeach()
endfunction()

# The headers that most tests read are compiled once. journal/build.md says why only for the tests.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/nothing.cc CONTENT "")
add_library(test_headers OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/nothing.cc)
target_link_libraries(test_headers PRIVATE fmt::fmt GTest::gmock)
target_compile_options(test_headers PRIVATE ${TENURE_TEST_FLAGS})
target_precompile_headers(test_headers PRIVATE
  <algorithm> <chrono> <deque> <filesystem> <fstream> <functional> <map> <memory> <mutex>
  <optional> <ranges> <set> <span> <string> <thread> <variant> <vector>
  <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h>
  <fmt/format.h> <gmock/gmock.h> <tl/expected.hpp>)

# tenure_test_code(TARGET): compiles it quickly. The libraries that it tests are still those that ship.
function(tenure_test_code target)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${target} PRIVATE ${TENURE_TEST_FLAGS})
  target_precompile_headers(${target} REUSE_FROM test_headers)
  target_link_libraries(${target} PRIVATE GTest::gmock)
endfunction()

# tenure_add_test(NAME COMMAND...): a test. If the variable PARTS_NAME is set, its cases are dealt out
# among so many tests that run side by side: NAME_a, NAME_b and so on. Sets `tests` to their names.
function(tenure_add_test name)
  if(PARTS_${name})
    set(tests "")
    math(EXPR last "${PARTS_${name}} - 1")
    foreach(index RANGE ${last})
      string(SUBSTRING abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ ${index} 1 letter)
      add_test(NAME ${name}_${letter}
        COMMAND env GTEST_TOTAL_SHARDS=${PARTS_${name}} GTEST_SHARD_INDEX=${index}
                ${TENURE_ISOLATED} ${ARGN})
      list(APPEND tests ${name}_${letter})
    endforeach()
  else()
    add_test(NAME ${name} COMMAND ${TENURE_ISOLATED} ${ARGN})
    set(tests ${name})
  endif()
  tenure_order_tests(${tests})
  set(tests ${tests} PARENT_SCOPE)
endfunction()

# tenure_tests(NAME DEPENDENCY...): every .cc file of this folder, as the test program NAME_test.
function(tenure_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  tenure_test_code(${name}_test)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  tenure_add_test(${name} $<TARGET_FILE:${name}_test> --gtest_brief=1)
  set(tests ${tests} PARENT_SCOPE)
endfunction()

# tenure_pytests(NAME [FIXTURE]): each test_X.py of this folder, as the test NAME-X. They can use the
# local pods of tests/promises, and the Python client once FIXTURE has installed it.
function(tenure_pytests name)
  set(path ${PROJECT_SOURCE_DIR}/tests/promises ${PROJECT_BINARY_DIR}/tests/promises
           ${PROJECT_BINARY_DIR}/python)
  list(JOIN path ":" path)
  file(GLOB files CONFIGURE_DEPENDS test_*.py)
  foreach(file ${files})
    string(REGEX REPLACE "^.*/test_(.*)\\.py$" "${name}-\\1" test ${file})
    tenure_add_test(${test} /usr/bin/python3 -B -m pytest -q -rfEs -p no:cacheprovider -p pod_fixtures ${file})
    set_tests_properties(${tests} PROPERTIES LABELS pods FIXTURES_REQUIRED "${ARGN}"
      ENVIRONMENT "PYTHONPATH=${path};TENURE_BUILD=${PROJECT_BINARY_DIR}")
  endforeach()
endfunction()
