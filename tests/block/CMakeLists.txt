# examples/block-device, on real pods.
if(NOT TARGET block-daemon)
  return()
endif()
set(example ${PROJECT_SOURCE_DIR}/examples/block-device)

# The replica library once more, with the switch for planted bugs.
get_target_property(sources tenure-replica SOURCES)
add_library(block-planted-library STATIC ${sources})
target_include_directories(block-planted-library PUBLIC $<TARGET_PROPERTY:tenure-replica,INCLUDE_DIRECTORIES>)
target_link_libraries(block-planted-library PUBLIC $<TARGET_PROPERTY:tenure-replica,LINK_LIBRARIES>)
target_compile_definitions(block-planted-library PUBLIC TENURE_PLANTED_BUGS)
target_compile_options(block-planted-library PRIVATE ${TENURE_TEST_FLAGS})

# The linker takes from this only the files that a daemon lacks.
add_library(block-daemon-rest STATIC $<TARGET_OBJECTS:block-daemon>)
target_link_libraries(block-daemon-rest PUBLIC block-common block-planted-library OpenSSL::Crypto spdlog::spdlog)

# The daemon once more, as block-daemon-without-RULE, with one more file.
function(daemon_without rule text)
  file(CONFIGURE OUTPUT without-${rule}.cc CONTENT "@text@" @ONLY)
  set(name block-daemon-without-${rule})
  add_executable(${name} ${CMAKE_CURRENT_BINARY_DIR}/without-${rule}.cc)
  target_include_directories(${name} PRIVATE ${example})
  target_compile_options(${name} PRIVATE ${TENURE_TEST_FLAGS})
  target_link_libraries(${name} PRIVATE block-daemon-rest)
endfunction()

function(daemon_with_planted_bug rule bug)
  daemon_without(${rule} "#include \"base/planted.h\"
[[maybe_unused]] const auto kPlanted = tenure::planted_bug = tenure::Bug::${bug};\n")
endfunction()

# The example is there to be copied, so it has no switches for planted bugs.
function(daemon_with_line_replaced rule file line replacement)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example}/${file})
  file(READ ${example}/${file} text)
  string(FIND "${text}" "${line}" place)
  if(place EQUAL -1)
    message(FATAL_ERROR "${example}/${file} no longer has the line that a test takes out: ${line}")
  endif()
  string(REPLACE "${line}" "${replacement}" text "${text}")
  daemon_without(${rule} "${text}")
endfunction()

daemon_with_planted_bug(fence kCopyObeysOldToken)
daemon_with_planted_bug(in-sync kSilentMemberStaysInSet)
daemon_with_planted_bug(distrust kTrustRestartedCopy)
daemon_with_planted_bug(doubt kDoubtTrustsMembers)
daemon_with_line_replaced(sequence copy.cc "request.writer == present"
                          "request.writer.number == present.number && request.writer.key == present.key")

add_library(block-bad-disk MODULE bad_disk.cc)

set(PARTS_block-one_volume 2)
set(PARTS_block-copies 2)
tenure_pytests(block)
# They need more than the programs, so they wait until all is built.
get_property(tests DIRECTORY PROPERTY TESTS)
set_tests_properties(${tests} PROPERTIES LABELS "")
