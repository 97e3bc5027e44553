set_property(DIRECTORY PROPERTY LABELS computes)

set(PARTS_sim 47)
tenure_tests(sim tenure_allocator tenure_sim)

# In place of the thousands of seeds, which would take too long.
if(TENURE_SANITIZE)
  add_test(NAME sim-some-seeds COMMAND tenure sim --seeds 1..200)
endif()
