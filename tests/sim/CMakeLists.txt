set_property(DIRECTORY PROPERTY LABELS computes)

tenure_tests(sim tenure_allocator tenure_sim)

# In place of the thousands of seeds, which would take too long.
if(TENURE_SANITIZE)
  add_test(NAME sim-some-seeds COMMAND tenure sim --seeds 1..200)
  # The scripts take minutes too, so they are shared out.
  set(parts sim sim_b sim_c sim_d sim_e sim_f sim_g sim_h sim_i sim_j sim_k sim_l sim_m sim_n
            sim_o sim_p)
  foreach(part ${parts})
    list(FIND parts ${part} index)
    if(index GREATER 0)
      add_test(NAME ${part} COMMAND sim_test --gtest_brief=1)
    endif()
    set_tests_properties(${part} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${index}")
  endforeach()
endif()
