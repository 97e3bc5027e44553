# The key-value store of examples/kv, copied out of the checkout and run on the installed libraries.

# The replica library once more, with copies that obey any primary.
get_target_property(sources tenure-replica SOURCES)
add_library(replica_without_fence SHARED ${sources} without_fence.cc)
foreach(property INCLUDE_DIRECTORIES LINK_LIBRARIES LINK_OPTIONS)
  get_target_property(value tenure-replica ${property})
  set_target_properties(replica_without_fence PROPERTIES ${property} "${value}")
endforeach()
set_target_properties(replica_without_fence PROPERTIES OUTPUT_NAME tenure-replica)
target_compile_definitions(replica_without_fence PRIVATE TENURE_PLANTED_BUGS)
target_compile_options(replica_without_fence PRIVATE ${TENURE_TEST_FLAGS})

tenure_pytests(kv python_client)
