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

# tenure_planted_files(VARIABLE FOLDER): those of its files in which a test can plant a bug.
function(tenure_planted_files variable folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc)
  set(found "")
  foreach(source ${sources})
    file(STRINGS ${source} lines REGEX "planted\\(Bug::")
    if(lines)
      list(APPEND found ${source})
    endif()
  endforeach()
  set(${variable} ${found} PARENT_SCOPE)
endfunction()
