# Checkpoints, late seals and recoveries of large states stalled their leader

**Showed.** A writer kept 42,000 shards decided 60 epochs ahead. A step should stay under 30 million basic blocks. The leader's longest took 48 million at its checkpoints, 93 million at the first seals after an outage,
and 133 million when it loaded its groups to read them on full disks, or to recover them. That is longer than a timeout.

**Found by** going through every pass over a group's state, after [the same bug in a takeover](values-ahead-stall-every-successor.md).

**Cause.** Only a takeover replayed a slice at a time. Six other places replayed a whole segment as its last byte arrived. And to write or restore a checkpoint, or to settle what was decided ahead, counted as no effort,
so a step did it for all groups, whose checkpoints fall due together.

**Fix.** Every replay of a segment is `replay_in_slices`, which asks the environment for a step for each slice. The ledger counts its own passes as effort, so a step ends after one large one.

**Test.** `ValuesAhead.*`. The longest steps now take 12, 20 and 11 million.

**Cost.** A recovery, and a reader on full disks, take a step for each 256 KiB. A group's seal may wait a step behind another group's checkpoint, as it waited within the step before.

**What a step can still take.** History does not matter: a segment is a few times its checkpoint, and that is bounded by the state. One checkpoint is still written in one step, and restored in another.
These are its milliseconds of CPU, for the dearer of the two, on a machine that was several times overloaded. All are within the default timeout of 150 ms.

| Shards in the group | Plain | With the longest sets | With all that may be decided ahead | With both |
|---|---|---|---|---|
| 5,250 | 0.1 | 0.5 | 12 | 9 |
| 83,333 | 0.6 | 6 | 19 | 36 |
| 262,144 | 1.5 | 18 | 17 | 35 |
| 1,048,576 | 9 | 88 | 32 | 96 |

A step of 96 ms is beyond a suspicion, so another process takes over, and has such a step itself. That ends there: in the simulator, with the default timeout and steps of up to 125 ms,
there were one or two takeovers, no shard moved, and the group was at most one epoch late.
