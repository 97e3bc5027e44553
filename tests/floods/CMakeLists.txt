set_property(DIRECTORY PROPERTY LABELS computes)

# The protocol once more, made to count each basic block that it runs. The linker is given these
# objects first, and so takes from the usual libraries only what they lack.
add_library(tenure_counted OBJECT)
foreach(folder ownership pod)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${folder}/*.cc)
  target_sources(tenure_counted PRIVATE ${sources})
endforeach()
target_compile_options(tenure_counted PRIVATE -fsanitize-coverage=trace-pc)
target_link_libraries(tenure_counted PUBLIC tenure_sim)

set(PARTS_floods 4)
tenure_tests(floods tenure_allocator tenure_counted tenure_messages)
target_link_options(floods_test PRIVATE LINKER:--wrap=memset,--wrap=memcpy,--wrap=memmove)
