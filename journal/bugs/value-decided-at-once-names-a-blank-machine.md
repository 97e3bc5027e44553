# A value that was decided at once named a blank machine

**Found by** a model's reading of `missing_evictions` at 0880c872, and then staged in the simulator.

**The trace.** A group that has a leader refuses a replacement while a value decided at once names the server (`Rulings::judge_replacement`). A forced replacement passes over a group that has none.
That group evicts the server later, by `missing_evictions`, which does not look at such values. It could do nothing about them if it did: the value is final, and to put the eviction off would leave the blank machine in the set.
A recovery is not affected, since it writes off every epoch that has such a value.

**Showed.** A shard had the set X, Y, and a value decided at once gave it to X 60 epochs ahead. The group's cell froze, and X was replaced by force. The cell woke, evicted X, and failed the shard over to Y.
In the promised epoch the blank machine's daemon heard `GAINED`, for a shard whose set it had left.

**Fix.** The epoch still names the server's id, as it would if that server had died. But the blank machine's run [does not begin in that group](woken-cell-tells-the-blank-daemon-of-a-tenure.md) until the epoch has passed, so its daemon never gets the token.

**The simulator's rule changed.** It failed any epoch that names a server outside the set, and no random run had reached this case. It now allows exactly such a value: one decided at once, whose server was then evicted for a machine that the map had already named.
In return it fails a run in which the new machine's daemon is given that token.

**Not chosen.** To put that shard's eviction and the roster off until the epoch has passed. The old rule would then hold, but the blank machine would be in the set for up to 64 epochs, and the group would follow no map meanwhile.

**Cost.** Clients find no primary that answers for one epoch. The blank machine serves none of that group's shards for up to 64 epochs.

**Test.** `WaitingBlankRun.HearsOfNoValueThatWasDecidedAtOnceForTheOldMachine`, and the same scene with the planted `kBlankRunBeginsAtOnce`.
