# Lists kept a removal from finishing

**Showed.** While one caller set lists back to back, a removal that was decided did not finish in 30 s.

**Found by** a model's test of the core at d9f2a862.

**Cause.** The groups agree to a removal for one version of the map, and each list raises that version twice.

**Fix.** While a change of servers is under way, every 16th change of lists waits for half of the time that a call waits for a majority. Others that come meanwhile wait too, at any server, since the map's version says when.
To let the groups' agreement outlast a version was rejected: a new version is also what ends it when one group refuses.

**What is left.** On disks so slow that the last step takes longer than the pause, the removal still waits for a gap between the lists.

**Test.** `PodMap.ListsThatComeBackToBackLetARemovalFinish`.

**Cost.** That wait, which is half a second by default.
