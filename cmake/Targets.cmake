find_package(GTest REQUIRED)
add_custom_target(programs)

# tenure_library(NAME DEPENDENCY...): every .cc file of this folder but *_main.cc, as tenure_NAME.
function(tenure_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "_main\\.cc$")
  add_library(tenure_${name} STATIC ${sources})
  target_include_directories(tenure_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(tenure_${name} PUBLIC ${ARGN})
endfunction()

# tenure_program(NAME SOURCE DEPENDENCY...): a program that `make build` leaves in build/bin.
function(tenure_program name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  # Where `make dist` puts the libraries. An RPATH, unlike a RUNPATH, serves their needs too.
  set_target_properties(${name} PROPERTIES BUILD_RPATH $ORIGIN/../lib/tenure-runtime)
  target_link_options(${name} PRIVATE LINKER:--as-needed,--disable-new-dtags)
  add_dependencies(programs ${name})
endfunction()

# tenure_tests(NAME DEPENDENCY...): every .cc file of this folder, as the test program NAME_test.
function(tenure_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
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
    add_test(NAME ${test} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider -p pod_fixtures
                                  ${file})
    set_tests_properties(${test} PROPERTIES PROCESSORS 2 FIXTURES_REQUIRED "${ARGN}"
      ENVIRONMENT "PYTHONPATH=${path};TENURE_BUILD=${PROJECT_BINARY_DIR}")
  endforeach()
endfunction()
