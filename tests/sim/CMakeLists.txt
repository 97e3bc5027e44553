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
set(parts ${tests})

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

# cases_apart(NAME PATTERN...): these cases are the test sim_NAME, unless an earlier call has taken
# them, and the parts have all the others. ASan makes a case eight times as long, so `make test`
# runs those that are set apart only in the optimised build. `make test-all` runs them in both.
function(cases_apart name)
  list(JOIN ARGN ":" cases)
  tenure_add_test(sim_${name}
    $<TARGET_FILE:sim_test> --gtest_brief=1 --gtest_filter=${cases}-${apart}${too_long})
  set(apart "${apart}${cases}:" PARENT_SCOPE)
endfunction()

cases_apart(sweeps
  Simulator.ThousandsOfSeeds* Simulator.RecoveriesInTheMiddleOfChanges* Simulator.PodsOf48*
  Changes.HoldUnderRandomFaults Rollbacks.EndInARecoveryOnEverySeed ShippedPods.KeepTime*
  LastingFaults.* FaultsThatPileUp.* WildClocks.* *Seeds.AllPass)
set_tests_properties(sim_sweeps PROPERTIES LABELS sweeps)
# Each of these takes 40 s or more under ASan.
set(PARTS_sim_long 12)
cases_apart(long
  MapAfterBlackout.* Simulator.SeedsThatOnceFailedPass Simulator.SeedsThatOnceFailedPassWithChanges
  *FollowingLeaders.AProcessFailsAllItsGroupsOver* NarrowNetwork.ClearsAfterAnOutageWithRoom*
  DarkNetwork.AProcessThatHearsNobodySendsLittle PodMap.GroupsSettleAndMoveOnWhileMessages*
  PodMap.ARollingRestartOfAll48* EarlyLeaver.StaysUntilItHasBeenCopied
  LeavingSurvivor.StaysUnderANewLeader LeavingSurvivor.OrIsRemovedAnewWhileItIsDown
  Duels.EndThoughSomeMemoriesAreSlow Duels.EndInASplitCell* Drains.NoRivalLeavesAShard*
  FanoutCaches.SurvivorsOfAMassFault* FanoutCaches.TellEveryServerOfItsFailoversInTime
  RestartDuringFill.* RestartUnderFutureStamps.* CutLeaders.NobodyIsBuriedIfNoMessage*)
# A case with a parameter, which is mostly a seed or a moment, from its third value on.
set(PARTS_sim_repeats 8)
cases_apart(repeats */2 */3 */4 */5 */6 */7 */8 */9 */?? */???)
set_tests_properties(${parts} PROPERTIES ENVIRONMENT GTEST_FILTER=-${apart}${too_long})

# So that `make test` runs each kind of seed under ASan too. sim_sweeps has all of these seeds.
if(TENURE_SANITIZE)
  add_test(NAME sim-some-changes COMMAND tenure sim --changes --seeds 1..50)
  set_tests_properties(sim-some-changes PROPERTIES LABELS sweeps)
  set(kinds forks rollbacks shards excusals zones pileups standoffs homes replicas)
  set(counts 20 20 20 20 10 2 2 10 4)
  foreach(kind count IN ZIP_LISTS kinds counts)
    add_test(NAME sim-some-${kind} COMMAND tenure sim --kind ${kind} --seeds 1..${count})
    set_tests_properties(sim-some-${kind} PROPERTIES LABELS sweeps)
  endforeach()
endif()

# ASan spends a seventh of its time on the stack of each allocation. These runs repeat exactly, so
# sim_test by hand shows the whole stacks. With fewer than two frames it would report no leak.
get_property(tests DIRECTORY PROPERTY TESTS)
list(REMOVE_ITEM tests sim-some-seeds)
set_tests_properties(${tests} PROPERTIES
  ENVIRONMENT_MODIFICATION ASAN_OPTIONS=string_append::malloc_context_size=2)
