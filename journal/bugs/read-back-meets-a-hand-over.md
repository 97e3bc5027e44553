# The simulator's last read meets a hand-over

**Mended.** It was in the checker only.

**Showed.** `--changes`, seeds 941079231 and 941139448 at 4e677a79: "shard 14 in epoch 6 stays with 6, which is drained".

**Cause.** A value that was decided at once, before the drain, gave the shard to server 6 in epoch 5. The seal of epoch 6 asked its daemon to release it, and a hand-over moved it 0.5 ms later, in epoch 7.
That is the protocol. But the last read takes the newest *settled* epoch, and its rule was older than hand-overs: it excused only the epoch of the value itself.

**Fix.** Such an answer is neither passed nor failed. The group is read again in each epoch, and fails if the drained server still has the shard in an epoch that ticks a timeout or more after the one that asked.
Any other drained primary fails at once, as before.

**Not chosen.** To look at what is in force would still fail between the seal and the release. To wait for all values decided at once would put off the deadline of every other check.

**Tests.** `ReadBackOfDrained.*`.
