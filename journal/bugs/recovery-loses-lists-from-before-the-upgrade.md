# A recovery lost the lists from before an upgrade

**Showed.** One memory missed the upgrade from 0.3.0, and later was the only survivor. The recovery kept the epochs in which the lists were set, but after `resume` 6 of 9 shards lay outside them.

**Found by** a model's test of the operator's tools at 4e677a79.

**Cause.** The map dropped its old lists once a majority of each group had copied them. That memory's log still rested on the map.

**Fix.** The map keeps them, and gives them to any log that has never had a roster. Where 0.4.0 has dropped them already, a recovery from such a log is refused until `--without-unreadable`, and says that every list must be set again.

**Rejected.** To drop them once every member has them. A memory that was replaced while it was down is no member, and may still be the last survivor.

**Test.** `MapRecords.OldListsThatHaveBeenCopiedGoOnlyToALogFromBeforeThat`, `MapRecords.ALogOfFormat2HasLostTheListsThatTheMapHasDropped` and `ChangesTest.AnOldMapsListsCountAsCopiedOnlyOnceEveryGroupHasSealedByIt`.

**Cost.** The map of such a pod stays as large as it was under 0.3.0.
