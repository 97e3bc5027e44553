# A successor waited for a leader that had been found dead

**Found by** a model's runs of the bench at 4e677a79. A pod of about 30 servers missed 2 to 6 of 265 epochs while leaders and their successors froze with writes in flight. Every group kept its majority.

**Reproduced** in the simulator, with 30 servers. A leader and its successor froze for 60 to 600 ms, every 2 to 8 epochs. 26 of 200 such epochs were missed, by up to a second. Torn memories played no part.

**Cause.** A frozen leader comes back, so its replacement counted as needless, and doubled the margin that all ranks wait: 25, 75, 175 and then 224 ms.
The margin went on after the verdict, when the leader's shards were already failing over in every other cell. It was waited even for a leader that had exited.

**Fix.** A verdict on the leader ends the margin. To replace a leader that is found dead is not needless. With that alone none of the 200 epochs was missed, and the worst took 193 ms.
With this release's other changes one takes 216 ms. It comes after 16 freezes of 300 ms within 3 s, when the cell is judging more slowly.

On real processes, d9f2a862 and the fix took turns on an idle 32-core VM, with the seeds 61001 to 61003. The leader was held for 300 ms in every 800, under 20,000 moves an epoch and torn writes.
Of 35 epochs, d9f2a862 missed 5, 6 and 5, and the fix none. The worst failovers fell from 278, 408 and 278 ms to 184, 183 and 194.

**Test.** `FrozenLeaders.MissNoEpoch`, `TurnTest.AVerdictEndsTheMarginAndKeepsTheRanksApart` and `TurnTest.ReplacingOneThatIsFoundDeadIsNotNeedlessThoughItReturns`.

**Cost.** Leaders that keep standing still for longer than the timeout are replaced each time: 17 ballots in eight rounds, where there were 4 to 8.
The margin still holds for a leader that pulses while its loop is late, which is what overload looks like.
