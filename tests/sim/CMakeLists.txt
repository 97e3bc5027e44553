set_property(DIRECTORY PROPERTY LABELS computes)

# In place of the thousands of seeds, which would take too long.
if(TENURE_SANITIZE)
  add_test(NAME sim-some-seeds COMMAND tenure sim --seeds 1..200)
  set_tests_properties(sim-some-seeds PROPERTIES LABELS sweeps)
  set(too_long "*Thousand*:Simulator.PodsOf48*:Simulator.OneSeedReplays*:ShippedPods.*:LastingFaults.*")
endif()
# Each run of the simulator has one thread.
if(TENURE_SANITIZE STREQUAL "thread")
  return()
endif()

set(PARTS_sim 47)
tenure_tests(sim tenure_allocator tenure_sim)
get_property(parts DIRECTORY PROPERTY TESTS)

# As one unit, these files took eight minutes to compile under ASan, while other cores were idle.
# A file's unit follows from its name, so that a new file moves no other.
set_target_properties(sim_test PROPERTIES UNITY_BUILD_MODE GROUP)
get_target_property(sources sim_test SOURCES)
foreach(source ${sources})
  cmake_path(GET source FILENAME name)
  string(MD5 hash ${name})
  string(SUBSTRING ${hash} 0 6 hash)
  math(EXPR unit "0x${hash} % 4")
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${unit})
endforeach()

# cases_apart(NAME PATTERN...): these cases are the test sim_NAME, and the parts have all the others.
function(cases_apart name)
  list(JOIN ARGN ":" cases)
  add_test(NAME sim_${name} COMMAND sim_test --gtest_brief=1 --gtest_filter=${cases}-${too_long})
  set_tests_properties(sim_${name} PROPERTIES COST ${TENURE_LONG_TEST_COST})
  set(apart "${apart}${cases}:" PARENT_SCOPE)
endfunction()

# Each of these takes minutes under ASan, on one core.
cases_apart(blackout MapAfterBlackout.*)
cases_apart(old_seeds Simulator.SeedsThatOnceFailedPassWithChanges)
cases_apart(following FollowingLeaders.AProcessFailsAllItsGroupsOver*)
cases_apart(sweeps
  Simulator.ThousandsOfSeeds* Simulator.RecoveriesInTheMiddleOfChanges* Simulator.PodsOf48*
  Changes.HoldUnderRandomFaults Rollbacks.EndInARecoveryOnEverySeed ShippedPods.KeepTime*
  LastingFaults.* FaultsThatPileUp.* WildClocks.* *Seeds.AllPass)
set_tests_properties(sim_sweeps PROPERTIES LABELS sweeps)
set_tests_properties(${parts} PROPERTIES ENVIRONMENT GTEST_FILTER=-${apart}${too_long})

# ASan spends a seventh of its time on the stack of each allocation. These runs repeat exactly, so
# sim_test by hand shows the whole stacks. With fewer than two frames it would report no leak.
get_property(tests DIRECTORY PROPERTY TESTS)
list(REMOVE_ITEM tests sim-some-seeds)
set_tests_properties(${tests} PROPERTIES
  ENVIRONMENT_MODIFICATION ASAN_OPTIONS=string_append::malloc_context_size=2)
