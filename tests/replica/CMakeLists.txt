set_property(DIRECTORY PROPERTY LABELS computes)

# Each run has one thread.
if(TENURE_SANITIZE STREQUAL "thread")
  return()
endif()

add_library(replica_stage OBJECT stage/stage.cc stage/scripts.cc)
tenure_test_code(replica_stage)
target_link_libraries(replica_stage PUBLIC tenure_sim)

tenure_tests(replica tenure_allocator replica_stage)

if(TENURE_SANITIZE)
  set(seeds 1..8)
else()
  set(seeds 1..300)
endif()
add_test(NAME replica-seeds COMMAND tenure sim --kind replicas --seeds ${seeds})
set_tests_properties(replica-seeds PROPERTIES LABELS sweeps)
