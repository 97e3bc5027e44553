add_subdirectory(local)
add_subdirectory(remote)

# Commands register themselves, so their files are linked directly and not through an archive.
# These files are in both programs, `tenure` and `tenure-lab`.
set(shared command.cc command_line.cc failure.cc manual.cc target.cc)
add_library(tenure_command_line OBJECT ${shared})
target_link_libraries(tenure_command_line PUBLIC tenure_allocator tenure_cli_local tenure_remote)
# The messages are in two archives, and the linker must not take them from both.
target_link_libraries(tenure_command_line INTERFACE $<TARGET_OBJECTS:tenure_proto>)

add_subdirectory(lab)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
list(REMOVE_ITEM sources ${shared})
# `tenure fault` and `tenure serve` use the bench's faults and its stand-in daemon.
tenure_program(tenure "${sources}" absl::time tenure_backup tenure_bench_pod tenure_command_line)
# As one unit, these would keep every other core waiting.
set_target_properties(tenure PROPERTIES UNITY_BUILD_BATCH_SIZE 11)
