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

## Where the wait for a dead memory is kept

It could be written into the log, and would then outlast every process. But that needs a record for each memory that falls silent, and a time that
all leaders agree on. Every process of a cell already knows since when a memory has owed it an answer, so a new leader starts from that. Only a restart of them all begins the wait again.

## Wrong guesses

- **"A read-only leader needs only a majority that answers."** That passed the script written for it, and a seed failed within 6,000: one of the majority had lost its vote.
  Whether there is a quorum is the survey's to say, so the leader now gives up if any memory that the survey heard has gone.
- **"A seed that passes again has been mended."** Two had been left because later changes shifted their dice. Each hid a defect that a short script reaches.
- **"Any lone process with dead memories shows the dead rescuer."** The first script passed without the fix. With a third cell the survivor rescues that one, has a board again, and condemns the rescuer.
- **"`skew` of a server moves its memory host's clock."** It moves only the process's, as documented, and the first act for a log ahead of time never got ahead.
