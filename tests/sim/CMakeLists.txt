tenure_tests(sim tenure_sim tenure_graphs)

# In place of the thousands of seeds, which would take too long.
if(TENURE_SANITIZE)
  add_test(NAME sim-some-seeds COMMAND tenure sim --seeds 1..200)
endif()
