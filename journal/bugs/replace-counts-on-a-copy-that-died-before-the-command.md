# A replacement counted on a copy that had died before the command

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** One of two copies fell silent, and then the other was replaced, unforced. The set had only the dead server.

**Cause.** The check went by the failure detector, whose word is up to a timeout old. The same held for removals and drains, and for the votes of memories.

**Fix.** A check begins with a roll call (`src/pod/map/roll_call.h`). Each cell reads its board afresh, and a process or a memory counts only once it has been heard later than that cell's first answer.

No check can cover a copy that dies after it was heard. However long a command waits, and whatever it sees the other copy do, that copy can die in the moment between the last sign of it and the erasure of the disk.
That is one more fault in a set that the operator has chosen to shorten. A removal looks again just before it ends, by the failure detector. Storage daemons [came later](replace-counts-on-a-daemon-that-hung-before-the-command.md).

**Not chosen.** Probes are datagrams, which may be blocked. A leader's own news of other cells may be 21 timeouts old in a calm pod.

**Test.** `SlowDetector.NoChangeCountsOnACopyThatFellSilentBeforeIt` and `SlowDetector.NorOnAVoteThatDid`.

**Cost.** A check takes a few more heartbeats, and waits for the verdict on any server that has just fallen silent. Four messages between processes gained fields.
