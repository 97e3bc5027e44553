# Busy leaders were deposed with no fault

**Showed.** `full-churn` had 32 to 160 new ballots in a run, where 0.2.0 had up to 24.

**Found by** timing 0.3.0 in turn with 0.2.0, and then by logging every long step and every takeover.

**Cause.** Beats leave only between steps, so a step has a budget of work. A seal was charged for its shards, and not for its proposals. In 0.3.0 it also checks each of those against
its shard's candidates, which made it twice as long. A leader still made all eight seals in one step: 7 to 9 ms of CPU, and 10 to 16 with the waits for a core. Two beats came late, and it was suspected.

**Fix.** Proposals count as work, so such a step makes two seals.

| `full-churn`, 22 s, on an idle 32-vCPU EPYC VM | Ballots | Steps of over 6 ms of CPU | Median settle time, ms |
|---|---|---|---|
| 0.2.0 | 0, 0, 8 | 1, 1, 0 | 18.5, 18.4, 18.3 |
| Before | 16, 80, 152 | 473, 530, 506 | 23.6, 22.9, 24.1 |
| Sending a beat before the step's work, and not after it. Not kept | 112 | 567 | 22.6 |
| **Counting proposals** | 0 | 0 | 27.4 |
| Both | 0, 0 | 0, 9 | 26.6, 24.9 |

**Test.** `BusyLeader.MakesFewSealsInAStepIfEveryShardHasAProposal`.

**Cost.** Under full churn the median epoch settles about 3 ms later.
