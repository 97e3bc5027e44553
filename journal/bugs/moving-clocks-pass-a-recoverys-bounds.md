# Clocks that moved passed a recovery's bounds

**Found by** a model's attempt to break [the bounds in RAM](recovery-trusts-a-stale-process-dir.md) at 468b167d. Each case also took a stale survivor and two lost disks, and in each the recovery asked for no epoch and let one be decided again.

| Showed | Cause | Fix |
|---|---|---|
| A value was decided at once while most clocks were 40 s ahead for half a second, or just before a leap's seal | It was admitted by the ticks, and written any distance beyond the last seal, from which a recovery counts | Such a proposal waits for the next seal |
| The clocks were set back while the recovery took the group over | The reaches were compared with the time at the confirmation, and then forgotten | They raise the recovery's `after_epoch` |

**Test.** `Loss.NoValueIsDecidedAtOnceFarBeyondTheLastSeal` fails without the first fix. On real pods the two cases can no longer be staged, since the value is not decided in that moment.
The second case passed when it was staged again on a real pod. `KeptWatermarks.AReachThatSparesTheOperatorsWordBoundsTheLoss` covers only the bound, and not its use, since the simulator's processes inherit no reach.

**Cost.** After an outage of over 64 epochs, a proposal at once waits for one seal.
