# Stalls in the last sweep of 0.4.0

Of the stalls, only the first six were replayed. The seed 960450135 of `shards` failed a check of agreement.
It passes since da1bf99f, which changed only the simulator's checkers and came after the sweep's build.

```
forks, seed 960052851 failed: stall: through p15, epoch 1 of group 7 reads as unavailable, not decided
zones, seed 960153145 failed: stall: a change is not finished: group 10 is moving;
races, seed 960158063 failed: stall: through p4, epoch 1 of group 2 reads as unavailable, not decided
seed 960163142 failed: stall: through p2, epoch 1 of group 1 reads as unavailable, not decided
clocks, seed 960167377 failed: stall: shard 1 in epoch 86 has no live primary, but 1
daemons, seed 960302173 failed: stall: through p1, epoch 1 of group 5 reads as unavailable, not decided
clocks, seed 960370181 failed: stall: shard 0 in epoch 148 has no live primary, but 8
races, seed 960412651 failed: stall: group 0 does not settle on time. memory 1 does not answer, memory 3 does not answer, some history is lost: no member has the log at byte 17
clocks, seed 960420403 failed: stall: shard 0 in epoch 58 has no live primary, but 14
shards, seed 960450135 failed: agreement: a checkpoint has other candidates for shard 15 than the log
zones, seed 960453365 failed: stall: through p4, epoch 1 of group 4 reads as unavailable, not decided
zones, seed 960503158 failed: stall: through p5, epoch 1 of group 2 reads as unavailable, not decided
races, seed 960608866 failed: stall: group 0 asks for no recovery: a process is about to take it over
```

Four seeds were traced, to three causes: [reads of history](rescuer-holds-a-read-of-history-too-long.md), [the dead primary](shard-keeps-a-dead-primary-after-wrong-clocks.md)
and [the move](group-does-not-finish-its-move.md). The seeds 960412651 and 960608866 complain of something else, and were not traced.
