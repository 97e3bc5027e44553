# A successor waited for a leader that had been found dead

**Found by** a model's runs of the bench at 4e677a79. A pod of about 30 servers missed 2 to 6 of 265 epochs while leaders and their successors froze with writes in flight. Every group kept its majority.

**Reproduced** in the simulator, with 30 servers. A leader and its successor froze for 60 to 600 ms, every 2 to 8 epochs. 26 of 200 such epochs were missed, by up to a second. Torn memories played no part.

**Cause.** A frozen leader comes back, so its replacement counted as needless, and doubled the margin that all ranks wait: 25, 75, 175 and then 224 ms.
The margin went on after the verdict, when the leader's shards were already failing over in every other cell. It was waited even for a leader that had exited.

**Fix.** A verdict on the leader ends the margin. To replace a leader that is found dead is not needless. None of the 200 epochs is missed now, and the worst takes 193 ms.

**Test.** `FrozenLeaders.MissNoEpoch`, `TurnTest.AVerdictEndsTheMarginAndKeepsTheRanksApart` and `TurnTest.ReplacingOneThatIsFoundDeadIsNotNeedlessThoughItReturns`.

**Cost.** Leaders that keep standing still for longer than the timeout are replaced each time: 17 ballots in eight rounds, where there were 4 to 8.
The margin still holds for a leader that pulses while its loop is late, which is what overload looks like.
