# Reading the checks that were changed

When a check fails, either it or the system is wrong, and the author of both is a poor judge of which. So a separate review went through the fault tests that
had been changed. [The results of the whole review](../docs/separate-review.md) are in the documents. Most changes were sound. These were not.

| The change | What was wrong with it | Now |
|---|---|---|
| The simulator waited another `replace_after_ms` for a dead memory to be replaced | The check had been right. With a new leader every half second, real daemons had not replaced it after 45 s of a 2 s wait | The process counts the silence, and the old check is back. 1,500 lasting seeds pass |
| A new scene for the test that two leaders become one | Counted, there was only ever one | The cell's memory links are split, and two are asserted |
| Late processes could ask 15% more of their memories | They ask 2.5% more at worst | 5%, at three latenesses |
| A flood of 4,000 calls went 20 at a time | Nothing sent them at once any more | Both |
| A lone survivor of a large pod got more time | So did every other incident of that run | Only its own. It is still an allowance, and is listed as not promised |
| A move was excused while its group waited for a disk | Nothing then showed that it ever finishes | The simulated operator ends the wait |

Two guards had no check at all. The audit demanded a `Failover` only under a flag that no test gave. And the rule that a takeover asks each memory once
was argued in a comment, but neither tested nor modelled.

One more change was read later. A test of the memory host's random traffic failed under Clang, which drew two arguments in another order than GCC, and it was given
GCC's order. No assertion was touched, and every answer was right in either order. But what had failed was "some write was torn": GCC's traffic tears 3, Clang's none, and 6 of 40 other
seeds none. So the test had passed by luck. It now runs a second time with longer writes, of which each of 30 seeds tore 7 or more.

## A second reading

The checks that changed after that were read by someone who had written none of them.

| The change | Was the check wrong? | Outcome |
|---|---|---|
| Four processes of a test are paused before they are killed | Yes. Killed in turn on two cores, they could move a shard three times, and the third move rightly waits for the tick | It stands. The assertions are the same |
| The simulator accepts a pod map that a restart of its log has kept | Yes. The record lay on a majority, so it was chosen, though its leader died before it knew | It stands. The oracle looks at the disks, as it does for a group |
| The audit excused any client's value that stayed behind, if the heir was not among its candidates | Only after a needless verdict. The excuse held always, and with 4 candidates among 48 servers it left almost nothing to compare | **Tightened.** It holds only where `Status` has shown a verdict on that server at that time |
| The simulator gave a pod that fails over at the tick a cold start's time to place its shards | Only while a daemon is awaited. The time was given to every such run | **Tightened.** It is given only while some daemon or process is down |
| A proposal in the quick start is made again after a verdict | Yes. A needless verdict can take its instance | It stands. Each repeat needs a further verdict in the logs, so a proposal that always fails still fails the test |
| A restored pod's candidates are compared field by field | Yes. They now say that they are in doubt | It stands. Another test checks the new field |
| The simulator's demand that a move is taken proposes only candidates | Yes. One proposal in ten named any server, and in one seed both were rightly refused | It stands. The demand is the same |
| The README's bench gets over half of the cores while the tests run | In part. With 2.3 of 8 cores, a pod whose pace was chosen for all 8 left reads unanswered. Its timing was not stable, so no promise was broken, but the weakness is real | It stands, and the weakness is listed as not promised |
| The simulator lets a group wait for absent memories though its heirs' logs are damaged | Yes. The damage shows only when the logs are read, after the wait. But the excuse rested on what the pod said of itself | **Tightened.** The oracle must also see that no majority holds the log |
| Two tests of a starved pod name their heartbeat | No. The default pace had grown longer, and they keep the old, harder one | They stand |
| A planted bug's search begins with a known seed, and long tests run in parts | Neither changes a claim | They stand |

The same reader went through the new assertions for any that a peer, a disk, a clock or an operator could trip, and found none: each such input is judged
before it gets there. One reply between processes, that to `GetCandidates`, gained a field in a way that older builds cannot read. That was left, since release 0.1.0 has no such call and
talks to no later one. [The rules for formats](../docs/upgrades.md#for-whoever-changes-a-format) now name the case.

## Where the wait for a dead memory is kept

It could be written into the log, and would then outlast every process. But that needs a record for each memory that falls silent, and a time that
all leaders agree on. Every process of a cell already knows since when a memory has owed it an answer, so a new leader starts from that. Only a restart of them all begins the wait again.

## Wrong guesses

- **"A read-only leader needs only a majority that answers."** That passed the script written for it, and a seed failed within 6,000: one of the majority had lost its vote.
  Whether there is a quorum is the survey's to say, so the leader now gives up if any memory that the survey heard has gone.
- **"A seed that passes again has been mended."** Two had been left because later changes shifted their dice. Each hid a defect that a short script reaches.
- **"Any lone process with dead memories shows the dead rescuer."** The first script passed without the fix. With a third cell the survivor rescues that one, has a board again, and condemns the rescuer.
- **"`skew` of a server moves its memory host's clock."** It moves only the process's, as documented, and the first act for a log ahead of time never got ahead.
