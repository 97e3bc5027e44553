# An attempt to break the fixes of losses in 0.6.0

A model that wrote none of the fixes read each one for siblings of its bug, and staged what it suspected, between 0e969f8f and d4d2a5ef. [The changed tests](0.6.0-changed-tests.md) have their own review.

## What broke

| Finding | Staged | State |
|---|---|---|
| [An earlier pod's `begun` let a copied folder pass for the original](../bugs/mark-of-an-earlier-pod-passes-for-the-original-folder.md), and an epoch was decided twice | On real programs | Mended |
| [A replaced machine claimed a shard](../bugs/replaced-machine-claims-a-shard-under-its-old-name.md) at processes that still had its name's old address | On a pod of 80 | Mended |
| [A removal could end without the proof for its disk](../bugs/removal-needs-no-proof-at-either-end.md) | In a unit test | Mended |
| [Stalls with different judges raised no alert](../bugs/stalls-with-different-judges-raise-no-alert.md) | On a real pod | Mended |
| [A power cut hides a dead client's write](../bugs/power-cut-hides-a-dead-clients-write.md) from a successor that did not preempt | On real programs, with the labels put back by hand | Mended later |

## What held

| Promise | What was done | Result |
|---|---|---|
| After a preempt, the next writer finds every acknowledged write, and the old one writes no more | `tests/block/test_hand_overs.py`, four seeds of 30 rounds. Daemons and processes died, paused and were cut off, gateways died and paused, and old writers kept reconnecting | 1,471 preempts, 208,264 acknowledged writes and 99,141 reads under 440 faults of servers. No violation, and no needless I/O error. The longest preempt took 2.7 s. With the preempts taken out, the checker fails |
| A disk goes only if the pod can spare it | Three rival operators drained at random, and wiped each disk that was let go, under proposals, kills and pauses. Pods of 4, 5 and 7 servers ran for 75 s each | 202 disks were wiped and 22 drains refused, under 127 faults. Never was more than a minority wiped at once. New processes read back all 851 epochs that clients had been told of |
| A late mount costs no vote | Two reboots each with `memory_dir` as a dangling link into the mount, as a link over an old copy, as a folder within the mount, with `process_dir` there too, and with the host killed while it waited | Every memory kept its vote and the decision |
| No operator adds a copy to a shard in doubt | A list, a forced list that adds, a forced list of only new servers, and a shrink that is followed by an addition | Each addition was refused |
| The interim check follows a name | The replaced machine's daemon called each process of a pod of 18 | All refused it |
| The written promises | `tests/promise-check/run` with `--servers 7 --serve --seed 1` and `--servers 5 --keepalive --seed 2`, with the four fixes | 92,083 calls under 373 faults, and no promise broken |
| The four proofs of wrong answers in 0880c872 | Run before and after the four fixes | All gone |

The hand-overs (seed 5), the promise check (`--servers 7 --serve --seed 3`, 40,342 calls under 184 faults) and the four proofs were repeated on f5772b37 with the four fixes, and held. Its views that excuse the dead were not attacked.

The authors of sets' versions, the wait of a blank machine's daemon and the refusal of a change without a map were read, and no sibling was found. Beyond the promise check and the old proofs, nothing new was staged against them.

## Work that now waits, or is left to the caller

- `nbdinfo --list` hangs while any one volume is down, since it opens each.
- A change with a `made_on_map` far beyond the newest map is decided. A caller who sends a constant there has no guard against late tries.
- An address in `daemon_hosts` may claim for every server, and may also speak as the listing server's own daemon. This was read, and not staged.
- A block daemon does not log that its claim was denied. Only the process that it called does. This was read, and not staged.

## Runs that went wrong for other reasons

- A first run of the hand-overs, on seed 1, ended because a paused daemon had died. A paused process logged a reload at that instant, so both had been sent `SIGHUP`, as the shell that had started the run ended. Seed 1 was then run in full.
- One old proof first reported its bug, because the build lacked the Python stubs that it imports.
- The repaired test of the stall alert first took `process_up` for a verdict, and failed both with and without the fix. It now waits until each process has heard of the verdict.
