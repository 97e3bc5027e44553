# Random seeds stopped catching a confirmation of no bytes

**Showed.** The planted bug `kConfirmWithNoBytes` survived all 20,000 `races` seeds.

**Cause.** The checker is not blind, and the guard is still needed. The bug shows only if a deposed leader answers before anything else tells it, and that was rare already.
Two new guards made it rarer: a leader ends once its watermark is above its log, and a confirmation waits for the change in flight, whose write is refused.

| Code | `kConfirmWithNoBytes` | `kSkipConfirm` |
|---|---|---|
| 0.3.0 | 8 of 20,000 seeds | |
| With both guards | 0 of 20,000 | 7 of 500 |
| Without the leader's look at its watermark | 1 of 8,000 | 25 of 500 |
| Without that, and without the wait | 7 of 20,000 | |

The seed that the test tried first had stopped catching it by 0.3.0, so every run was a search already.

**Fix.** `DeposedLeader.*` stages it in the simulator, under the checker of every seed, with the guard and without. It takes the place of the search, and a few milliseconds.

**Wrong guesses.** Two simpler scenes caught nothing. A leader that wakes after a tick writes a seal, and is refused. One that wakes within the epoch sees the higher ballot on the board.

**Rejected.** A longer search, or another lucky seed, would last until the next change of the protocol.
