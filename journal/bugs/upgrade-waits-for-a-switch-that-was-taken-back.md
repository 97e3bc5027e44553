# `tenure upgrade` waited for a switch that had been taken back

**Showed.** After a pod was taken back, the later release's `tenure upgrade` sent no change, waited for ten minutes, and said that the switch was decided. `upgrade-faults_d` failed so in 4 runs of 17.

**Found by** CI, and traced by a model's test of upgrades and disasters at 9247dd15.

**Cause.** The command took the pod map of whichever process answered. A take-back raises the generation without a map, so an older map still named the switch, and the command took that for one under way.

**Fix.** If a map names another protocol than its process speaks, the command asks the map's log with an empty change, and goes by the map in that answer. The pod now also notes a take-back in its map by itself (`Reconciler::announce_generation`), so no operator has to.

**Test.** `test_a_pod_that_was_taken_back_switches_again_before_its_map_says_so`.
