# With the newest map lost, a seal took no proposal

**Showed.** A leader could not find the map that its log named. Every proposal lost to the old value or to the pod's choice, even one that both maps allowed.

**Found by** [the fix that gave the log an extract of the map](lost-map-leaves-shards-without-primaries.md).

**Cause.** The leader went by that extract only to replace a dead primary.

**Fix.** A seal takes a proposal whose server is a candidate by the shard's set or the extract, and is serving by the extract (`Candidacy::allows`). A proposal at once waits for its tick, as before.
The server must be live and serving by the leader's own map too, so one that only the lost map added or undrained waits for that map. So does a group whose lists are too long for an extract.

**Test.** `OldMap.ALostMapPassesNoProposalOverThatBothMapsAllow`, `AssignerTest.TheLogsExtractOfANewerMapJudgesProposals` and `AssignerTest.ALateSealKeepsWhatAProposalHasWonByTheLogsExtract`.
