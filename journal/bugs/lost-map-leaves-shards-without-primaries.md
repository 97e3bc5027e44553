# With the newest map lost, shards whose primaries died got no others

**Showed.** The map's log and all notices were spoilt, and every process that had the map died. The survivor led the group, and left its shards without primaries.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The group's log had only the map's version, so a leader with an older one could not know who was listed, or drained.

**Fix.** That record has an extract too: the servers that are not serving, and the lists of the group's shards that have no sets. A leader that lacks the map replaces dead primaries by it.
Drains and moves home still wait for the map. [Proposals did too](lost-map-passes-proposals-over.md).

**Test.** `OldMap.ALostMapLeavesNoShardWithoutAPrimary`, `OldMap.ALostMapsListsStillHold` and `AssignerTest.ByTheLogsExtractOfANewerMapAVacancyGoesToNoDrainedServer`.

**Cost.** Those lists are in each checkpoint of format 2, at about 7 bytes for a list of three. A group whose lists have over 262,144 entries in all gets no extract, and waits as before.
