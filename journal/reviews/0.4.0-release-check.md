# The promise check for release 0.4.0

A separate review, which wrote none of the system, ran [the promise check](../../tests/promise-check/README.md) and read every change to a fault test since 4e677a79.
**No record shows two values for an instance, a lost decision, or one token in two runs.** It found one bug and traced another, and both are mended.

Every pod had disk durability, on 32 shared cores with a load average of 30 to 140. No seed ran twice.

## After the last change to the system

The build was 80596ec4, whose `src/` is that of 65d42f14. When this was written, only the simulator's checkers had changed since.

| Seed | Servers | Flags | Acts | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| 940101 | 48 | Zones, 3 candidates | 14 | 65,588 | 670 | **`library_is_served`** |
| 940102 | 16 | Serve, TLS, rollbacks 2, 3 candidates | 26 | 82,388 | 358 | Held |
| 940103 | 5 | Archives | 17 | 75,435 | 241 | Held |

`volumes.py` (940104) wrote 122,040 blocks and read 271,343 in 584 faults, and none was wrong. `tests/from-the-guide` (940105) showed no breach in 62,436 calls and 97 faults.

- **Broken:** D48 to D50 and D121, which share one rule. With every disk slow, epochs settled 4 to 6 s late, and the C++ table gave no new epoch of three groups for 30 s. That is the open `tables-stall-on-slow-disks-under-load`.
- **No case:** D47, D82, D112, D130, D173 and D174. Each held in an earlier run.
- **Held:** every other promise that has a rule, including the five of the README.

These runs had only 150 to 170 s for their acts, so each played under half of them.

## Before it

| Commit | Seed | Servers | Flags | Acts | Calls | Faults | Result |
|---|---|---|---|---|---|---|---|
| 4e677a79 | 940002 | 7 | Serve, going home; chosen acts | 10 | 31,055 | 69 | **`restart_moves_nothing`** |
| | 940003 | 16 | Old copies | 3 | 53,208 | 212 | **`progress`** |
| | 940004 | 5 | Archives, 3 candidates | 44 | 156,717 | 406 | **`library_is_served`** |
| | 940005 | 16 | Serve, TLS, rollbacks 2 | 44 | 153,514 | 634 | **`filter_adds_nothing`, `healthy_keep_shards`, `deadline_brings_answers`** |
| 2a923567 | 940006 | 48 | Zones, 3 candidates | 38 | 152,826 | 1,775 | **`heals`, `library_is_served`, `deadline_brings_answers`** |
| | 940009 | 48 | 3 candidates; chosen acts | 5 | 54,584 | 522 | Held |
| 049b22fc | 940010 | 16 | Creations, drains, replacements | 7 | 41,446 | 113 | Held |
| | 940012 | 5 | Keepalive, TLS, rollbacks 2, going home | 38 | 132,175 | 237 | Held |
| befa7684 | 940011 | 16 | The examples in C and Go, TLS | 35 | 138,059 | 673 | Held |
| d737b2ed | 940013 | 48 | Serve | 40 | 174,820 | 1,197 | Held |
| Main, shortly before 65d42f14 | 940014 | 7 | Serve, 3 candidates, going home; chosen acts | 8 | 36,724 | 71 | Held |

Seeds 940000 and 940001 played no act, since a program of the check was missing.
At 2a923567, `volumes.py` (940007) wrote 108,818 blocks and read 251,012 in 607 faults, and none was wrong. `tests/from-the-guide` (940008) showed no breach in 94,879 calls and 95 faults.

| Seed | What the record shows | At fault |
|---|---|---|
| 940002 | A move home that was waiting for its release went ahead 0.8 s into an announced restart | **The system.** Mended in 97493852 |
| 940003 | One memory's clock was 30 s ahead, so recovered groups waited for over 30 s | The system: `one-fast-clock-prolongs-a-recovery`, open |
| 940004, 940006 | With slow disks, epochs settled 3 to 8 s late, so the C++ table did not answer | The system: `tables-stall-on-slow-disks-under-load`, open |
| 940005 | A `Failover` passed over a value decided at once, and came after that value's `Settled` | The rule. Replaced |
| 940005 | Two daemons were found late, a second before the machine stood still | Probably the recorder, whose threads they are. **Not proven** |
| 940005, 940006 | One call in each missed a deadline of 0.5 s, for which a server leaves 62 ms. Plain reads at other servers took up to 0.8 s just then | Probably starvation. **Not proven** |
| 940006 | The new wait of `old_copies` asked one server after another, and ran out of time. Every leader that it named had stepped down within a second | The act. It now asks all at once |

The machine's disk was full for a moment as 940006 ended. Its breaches came minutes before that.

## What the last review left open

| Question | Answer |
|---|---|
| Does `old_copies` race a refill? | Yes, so the act was wrong. Staged in 940003, 10 of 16 groups went on and 6 refused, and no value changed |
| Is the window of `restart_moves_nothing` too long? | Yes. With the exact window, the rule still caught the bug of 940002 |
| Is `copies_that_rejoined_stay` wrong? | Yes. The record of 931012 holds under the new rule, in 23,010 cases |
| Why was a refill late in 931012? | **The system** copied a log's tail with one synced write for each entry. With syncs of 150 ms, 5 KB took 32.7 s. Mended in d33a7a91, whose author measured 0.4 s |

## Changes to the check

Another separate review read the replacements. It found three too wide, and they were narrowed as it asked. It did not read the narrowed forms, or the last row.

| Rule or act | Change |
|---|---|
| `old_copies` | Leaders step down before the copies start, and every group must still refuse. The race is now the act `leaders_among_old_copies` |
| `announced_restart` | The window ends when a process logs the call that ends the restart |
| `copies_that_rejoined_stay` | Only the daemon's own change for a later version excuses a drop. A change that lost no longer does |
| `filter_adds_nothing` | A failover also concerns a failed primary before the values that it passed over |
| `healthy_keep_shards` | A daemon whose measured silence exceeded its `ttl_ms` has had a fault. There were three in 940013, one in 940014 and four in 940102 |
| `one_shard_for_each_request` | Tries of one id now race with different numbers, and only those that lost may be refused |
| New rules | `TryPaths` (D180), hand-overs (D173), lists on `Serve` (D174), and tenures that were not taken over (D175) |

## Others' changes to tests

These verdicts come from reading.

| Commit | Change | Verdict |
|---|---|---|
| 25f3e7c9 | The auditor dates a tenure from a seal that renews it | Right, by the condition that it already had for runs |
| 7493bb9a | The simulator awaits a hand-over after a value decided at once, and allows the rejection of a lost shard | Wider, and rightly so. Each is bounded, and tested both ways |
| d737b2ed | A simulated rollback spares the last process with the newest map | Right. The old fault reached a limit that has no fix |
| da1bf99f | The set oracle allows for changes to a row whose birth was lost, and the auditor compares more rows | The first is wider only in the version: the servers must still be those of a decided set. The second is stricter. Only seeds test them |
| 35c3f527 | Three scripts on clocks became tests that must pass | Stricter. The lag itself stays, as a listed limit |
| be296689, d29f7237 | The block device's tests give an operator's word for an erased disk | Wider, and rightly so: only where no file has a note of the present set. Every block is still checked |
| 8d00e0b6 | Daemons mark takeovers | Stricter |
| 23a6b91b | The list oracle allows a return to the draw | Wider, and rightly so: only for an unannounced shard whose servers are all gone |
| 7dd60b3c | The rival drain runs in its own shell | It follows the new promise. Callers with one owner still share a drain |
| 0264701a, 268812c7, 3d9c0fb7, 762b8556, 92a02821, 2700e591 | Forced relabels, stagings, fixtures, and the split of the simulator's tests | As strict |

## The manual

Its steps were followed at 2a923567, on seven servers from `tenure init` with TLS: beginning, creating shards, a rolling reboot, an announced restart, a vouch, a replacement, backups, a recovery and a restore.
All worked, and an early epoch read the same throughout. A restored pod must not be given the `ram_dir` of the original, or `tenure begin` takes its folder for an old copy. The default path is safe.

## Not checked

- Speed, pods of over 48 servers, separate machines, upgrades, and the rows of [the list](../../tests/promise-check/promises.md) that say *by hand* or *bench*.
- Drains' owners, and the refusals of relabellings and of creations on drained servers or in one zone. Only their authors' tests cover them.
- The steps for changing tokens and authorities, and those that need systemd.
