# Leaders that keep freezing miss epochs

**Open.**

**Found by** the simulator, after [the margin's fix](margin-waits-for-a-dead-leader.md). `DISABLED_LeadersFrozenInEveryEpoch` stages it.

**Showed.** In every epoch, a leader and its successor freeze with a record in flight. Of 32 epochs, none was missed with freezes of 100 ms, 19 with 150 ms and 14 with 300 ms.

**Cause,** by reading. A frozen leader returns, and so counts as a false alarm. Those stretch the timeout up to four times, and only a verdict ends the margin that successors wait.

**No fix was built.** Both waits guard against [overload that feeds itself](overload-feeds-itself.md), which looks the same to a judge.
