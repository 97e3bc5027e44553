# examples/block-device, on real pods.
if(NOT TARGET block-daemon)
  return()
endif()
set(example ${PROJECT_SOURCE_DIR}/examples/block-device)

# The linker takes from this only the files that a daemon lacks.
add_library(block-daemon-rest STATIC $<TARGET_OBJECTS:block-daemon>)
target_link_libraries(block-daemon-rest PUBLIC block-common OpenSSL::Crypto spdlog::spdlog)

# The daemon once more, as block-daemon-without-RULE, with one line of one file replaced. The example
# is there to be copied, so it has no switches for planted bugs.
function(daemon_without rule file line replacement)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example}/${file})
  file(READ ${example}/${file} text)
  string(FIND "${text}" "${line}" place)
  if(place EQUAL -1)
    message(FATAL_ERROR "${example}/${file} no longer has the line that a test takes out: ${line}")
  endif()
  string(REPLACE "${line}" "${replacement}" text "${text}")
  file(CONFIGURE OUTPUT without-${rule}.cc CONTENT "@text@" @ONLY)
  set(name block-daemon-without-${rule})
  add_executable(${name} ${CMAKE_CURRENT_BINARY_DIR}/without-${rule}.cc)
  target_include_directories(${name} PRIVATE ${example})
  target_compile_options(${name} PRIVATE ${TENURE_TEST_FLAGS})
  target_link_libraries(${name} PRIVATE block-daemon-rest)
endfunction()

daemon_without(fence copy.cc "connection != obeyed_" "false")
daemon_without(in-sync primary.cc "in_sync() == before || publish()" "true")
daemon_without(distrust primary.cc " && !copy.reply.header.restarted" "")
daemon_without(doubt primary.cc "listed.lost_through != 0" "false")
daemon_without(sequence primary.cc "request.writer == writer_"
               "request.writer.number == writer_.number && request.writer.key == writer_.key")

add_library(block-bad-disk MODULE bad_disk.cc)

set(PARTS_block-one_volume 2)
set(PARTS_block-copies 2)
tenure_pytests(block)
# They need more than the programs, so they wait until all is built.
get_property(tests DIRECTORY PROPERTY TESTS)
set_tests_properties(${tests} PROPERTIES LABELS "")
