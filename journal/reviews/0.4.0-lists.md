# A second reading of the tests that the move of lists into the groups' logs changed

A separate review read each fault test and checker that e2179708, b87ec9b7, 559b978a, 310360d8 and b3d1509a had changed, and asked whether it is as strict as before.
Its attempts on the change itself are in [its entry](../candidates-in-the-log.md#separate-review).

| Test or checker | Verdict | Done |
|---|---|---|
| The auditor and the set oracle | Stricter: a value must fit the log's list, where any map since the log's would do | |
| The check that a `DECIDED` list is in its log | Loose. Any list that the shard got meanwhile counted, even that of an earlier change | It needs a ticket later than the map that the change was asked on |
| The roster oracle | It took every roster on trust, though the other checks go by it | Each must equal its map, also after a recovery. No server may be retired while a shard is in doubt |
| The liveness checker | It judges primaries by the log, and nothing made the log follow the map | At rest each group must have the newest roster. Its operator now also ends the doubts that hold a removal up |
| The answer checker | Its file is unchanged. It accepts any server that was asked for, and the auditor holds the rest | |
| The map auditor and the exemptions | Unchanged | |
| The simulator's operator | Wrong in a pod with `sets = false`. It freed a removal with `SetCandidates`, which such a pod refuses, so seeds 913004673 and 913004825 stalled | It gives lists there, as `tenure shards` does. The removal must still finish |
| `MapRepair.ReplacesAMemberHoweverLongTheLogAndSlowTheSpares` | Empty. Lists had made its map large, and it now passed with its fix undone | Long addresses do that. It fails again with both halves of the fix undone, though with neither alone |
| `LastStep.IsPutOff*` | Weaker. No test had the leader fall, or the pod stand still, with the list on its way. The third was about a list held in RAM | Those two are back, just before the `Retirement` |
| `rulings_test.cc` | As strict, and it goes through a checkpoint after each record. The two cases of held lists went with that mechanism | Three cases of doubt are added |
| The assigner's tests | As strict. A leader with an old map must now name the right server, where it had to name none. No case is left for a log of format 1 | |
| `changes_test.cc` | As strict together with `rulings_test.cc`, which now finds the shard without a candidate, and the list that a set outranks | |
| `LostMap` and `OldMap` | As strict. Two expectations are reversed, since a restart of the map forgets no list, and both check the primary | |
| `KeepsItsAddress…` | As strict. Both memories are dead first, since two that run cannot be replaced together | |
| `BarsNoChange…` | Narrower, as the rule is. `OneAtATime.*` checks the refusal for a server that is up | |
| `FormerCell` with `keeps_sets = false` | Right. With sets, a doubt would hold each removal up, and hide whether history does | |
| `GoByOldMap` and `AtOnceIgnoresList` | Both are caught. The first is narrower, as the guard is: it concerns only who is drained | |
| `grow_and_shrink.txt` | Stricter by one line | |

Four faults were planted by hand, and the 500 seeds of `Changes.HoldUnderRandomFaults` caught each:

| Fault | Caught as |
|---|---|
| Leaders go by the drawn candidates, whatever the list | "is no candidate by the log" |
| A checkpoint forgets lists | "a checkpoint has another list" |
| A shard's second list is answered, and never written | "was reported before its log had it" |
| A roster leaves drains out | "differs from pod map", and without that check "stays with 2, which is drained" |

The review also changed one workload. After a loss, the promise check's operator runs `tenure resume --force` before it removes a server, since [any shard in doubt now holds that up](../bugs/removal-takes-a-copy-that-a-lost-set-had.md).
