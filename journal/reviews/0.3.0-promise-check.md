# The promise check

[The recorder](../../tests/promise-check/README.md) judges a pod of real programs against [the numbered promises](../../tests/promise-check/promises.md). At 2d14155 it found 15 broken.
This is its check of release 0.3.0, by a separate review that wrote none of the system, on a busy 32-core machine. Fixes landed meanwhile, so each run names its commit.

**No run lost a decision or gave an instance two values.** Up to 9da2415, 28 runs, each with a new seed, recorded 1.5 million calls and 16.7 million answers under 6,700 faults.

## Verdicts, at e610691d

Another review ran new seeds side by side, each once, at a load of up to 120 on 32 cores, with timeouts of 400 to 600 ms, and 300 in the starved run. Six runs played all 43 acts, and recorded 569,000 calls and 6.5 million answers under 2,800 faults.
No instance had two values, and no decision was lost in them beyond what a recovery showed. A script did lose history. These promises broke:

| Broken | Where | What | Since |
|---|---|---|---|
| D77 | A script | After a recovery, a removal ended while the leavers' disks failed reads, and history was lost | [Mended](../bugs/failed-reads-end-a-removal-that-loses-history.md) |
| D54 | 420104, and a script | `coming_epoch()` gave a settled epoch, just after a leader had died while its log was ahead | [A new known issue](../bugs/coming-epoch-has-settled-when-a-leader-dies-ahead.md) |
| D10, D25 | Every run | After a recovery, shards with sets had no primary | A known issue |
| D16 | 420101, 420102 | Two calls with deadlines of 0.5 s ran out with no answers. Not traced | Fits a known issue |
| D19, D20 | 420101, 420104 | Amid kills, a library's filtered watch got four Failovers after the Settled in which its server had lost those shards. Their values were right. Two were repeats | An error of the recorder: see below |
| D1, D8 | 420103 | One proposal `at_once` was `UNAVAILABLE` in one group after 18 ms, at a lone process that had just started. The same rule speaks for B5, D75 and D77 | [A new known issue](../bugs/slow-clock-makes-a-far-proposal-unavailable.md) |

| Verdict | Promises |
|---|---|
| Held in the records | B1-B4, B6-B8, B10, B11, B13, B14; D2-D7, D9, D11-D15, D17, D18, D21, D23, D24, D26-D32, D35-D37, D41-D46, D48-D53, D58-D71, D74, D76, D78-D82, D84, D86-D90, D92, D93, D99-D101 |
| Held in `tests/outside/volumes.py` | D109-D111 |
| Not checked | D47, which had no case, and the 31 of 9da2415, below |

`filter_adds_nothing` judges a Failover by the last Settled that its watch had heard. But [rule 4](../../docs/protocol.md#failover) goes by the epoch that had settled when it was decided, and by that all four were owed.
The libraries hand on a response's Settleds before its Failovers, and the API lets a Failover come again, or after its tick. The recorder allows for that order only in its own streams. Its rule is unchanged, and may report this again.

The scripts of the other known issues were not run, and the promises that those break count as broken.

| Seed | Pod | Result |
|---|---|---|
| 420101 | 5 servers, disk, keepalive, TLS | D10, D25; D16; D19, D20 |
| 420102 | 16, memory, TLS | D10, D25; D16 |
| 420103 | 48, disk, 3 candidates | D10, D25; `answered` in one call |
| 420104 | 5, disk, on two starved cores, safety alone | D54; D19, D20. D10, D16 and D25 seen, and not judged |
| 420105, 420108 | The block device | **Void.** Its programs had not been built |
| 420106 | 5, 3 replicas, archives | D10, D25 |
| 420107 | 12, 3 replicas; recoveries, backups, growth, removals, full disks | D10, D25 |
| 420109 | The block device, under 1,374 faults | 312,778 blocks written, 661,506 read, none wrong |

## Verdicts, at 1d37cb1a

Another review ran new seeds with the checker unchanged, at a load of 70 to 230 on 32 cores, and so with timeouts of 400 to 600 ms. Seven runs recorded 410,000 calls and 6.5 million answers under 2,300 faults.
No instance had two values, and no decision was lost beyond what a recovery showed. These promises broke, in a record or by a script:

| Broken | Where | What | Since |
|---|---|---|---|
| D83 | A script, in 8 runs of 9 | A pod that had restarted took a dead copy for a live one, and a shard lost its last live copy | [Its entry](../bugs/restarted-pod-takes-a-dead-copy-for-a-live-one.md) |
| D10, D25 | Five runs | After a recovery, shards with sets had no primary | A known issue |
| B6, D74 | 410119 | A recovered group stayed down for over 30 s, beside one clock that was 30 s ahead | [Known before](../bugs/one-fast-clock-prolongs-a-recovery.md) |
| D16 | Four runs | 83 calls with deadlines of 0.5 to 1 s ran out with no answers. Not traced one by one | Fits a known issue |
| D9 | 410115 | 96 calls with no deadline stayed open for 10 to 32 s, while seven groups had no majority | [A cause is mended](../bugs/late-process-holds-calls-for-half-a-minute.md) |
| D1, D8 | 410113 | One far proposal was `UNAVAILABLE` after 2.6 s | [A cause is mended](../bugs/late-seals-starve-a-refusal.md) |
| D88, D102, D110 | The scripts of three known issues | They still showed their bugs | |

The other promises that have a rule held in the records, but for those that share one with these. The scripts of most known issues were not run, and the promises that those break count as broken.
Not checked were B9, B12, B15, B16, D33, D34, D40 and D55, which need an idle machine, and D22, D38, D39, D56, D57, D72, D73, D91, D94, D95, D97, D98 and D103-D108, which no record shows.

| Seed | Pod | Result |
|---|---|---|
| 410101-410109 | | **Void.** The machine's clock stepped by up to 88 s, and stray signals of the review's own fuzzer very likely killed some of their programs. They showed no breach of `one_value` or `kept` |
| 410111 | 5 servers, disk, keepalive, TLS; every act | D10, D25 |
| 410112 | 16, memory, TLS; every act | D10, D25; D16 |
| 410113 | 12, 3 replicas; recoveries, backups, growth, power cuts | D10, D25; D16; `answered` in one call; one error of the recorder |
| 410114 | The block device, under 717 faults | 34,796 blocks written, 89,422 read, none wrong |
| 410115 | 48, disk, 3 candidates | D10, D25; D16; D9 |
| 410116 | 7, 3 replicas, archives, keepalive, going home | D16. Ended early, as its log grew too slowly to be archived |
| 410118 | 20, keepalive; `pile_up`, storms, clocks, suspensions | All held |
| 410119 | 5, 3 replicas, archives; full disks, backups, recoveries | D10, D25; B6, D74 |

In 410113 `names_the_living` blamed a seal for naming a dead process. That process had been started again 0.8 s before the seal, which was late, was first told.
The rule now allows a shard to go to a process that was back by then. It still allows none to stay with a dead one.

## Verdicts, at 71516f9b

Another review ran new seeds side by side, at a load of about 60 on 32 cores. Five runs recorded 516,000 calls and 5.9 million answers under 3,400 faults, and none lost a decision or gave a wrong answer.
The checker had changed once since 0209283b: it now also excuses the earlier epochs that a recovery shows as lost.

| Verdict | Promises |
|---|---|
| **Broken** (2) | D10, D25 |
| **Broken by one wait**, under the rule `progress` (15) | B6 and D74. The same rule speaks for B10, D26, D31, D36, D62, D63, D66, D67, D69, D75, D76, D79 and D81 |
| Held in the record (76) | B1-B5, B7, B8, B11, B13, B14; D1-D9, D11-D21, D23, D24, D27-D30, D32, D35, D37, D41-D46, D48-D54, D58-D61, D64, D65, D68, D70, D71, D77, D78, D80, D82, D84, D86-D90, D92, D93, D99-D101 |
| Held in `tests/outside/volumes.py` (3) | D109-D111 |
| Not checked (32) | D47, which had no case, and the 31 of 9da2415, below |

- **D10 and D25** broke in the known way: after a recovery, shards with sets had no primary.
- **B6 and D74.** Three groups were recovered while one memory host of their cell, a member of none of them, had a clock that was 30 s ahead. They answered after 44 s, and the recorder allows 30.
  A recovery [counts from the latest clock that answers](../../docs/protocol.md#when-too-much-is-lost), on purpose, so one that is up to a minute ahead adds as much to the wait. Meanwhile `status` calls the groups ok, and `doctor` says that the clock does no harm.
  A script repeated it twice, and once at 0209283b. With right clocks the wait was 14 s. It was not mended at this commit: set the clocks right before a recovery.

| Seed | Pod | Result |
|---|---|---|
| 320101 | 5 servers, disk, keepalive, archives; every act | D10, D25 |
| 320102 | 16, memory, TLS; every act | D10, D25 |
| 320103 | 48, disk, 3 candidates; 35 acts | `progress` in one wait |
| 320104 | 5, disk, on two starved cores, safety alone | All held; D10 and D25 seen, and not judged |
| 320105 | The block device, under 1,533 faults | 280,043 blocks written, 602,384 read, none wrong |
| 320106 | 24, disk; `pile_up`, storms and recoveries | D10, D25 |

## Verdicts, at 0209283b

A separate review ran new seeds with the checker unchanged, at a load of 30 to 190. 17 runs recorded 1.37 million calls and 20.3 million answers under 7,200 faults.
No instance had two values, and no decision was lost while a majority of its disks lived. These promises broke, in a record or by a script:

| Broken | Where | What | Since |
|---|---|---|---|
| D10, D25 | Most recoveries | Shards with sets had no primary | A known issue |
| D16 | 310103, 310110, 310116 | Seven calls with deadlines of 0.5 to 1 s ran out with no answers. Not traced | [Mended in part](../bugs/call-waits-to-the-last-for-a-tick-beyond-its-deadline.md) |
| D1, D8, D9 | 310103, and a script | A proposal was `UNAVAILABLE` before its tick | [Mended](../bugs/proposal-made-after-a-stall-gives-up-before-its-tick.md) |
| D68 | 310110 | A recovery called two lost epochs known | [Mended](../bugs/recovery-calls-epochs-known-that-no-disk-has.md), but for old rot |
| D48, D49 | 310112 | A client never tried the unready server that led a group | [Mended](../bugs/hedge-misses-a-rescuer-that-is-not-ready.md) |
| D54, D74 | A script. One call of 310116 fits it, against D1 and D8 | A server in a small cell went by its own clock | [Mended](../bugs/server-in-a-small-cell-goes-by-its-own-clock.md) |
| D30 | A script | A replaced machine came back, and moved its successor's shards | [Mended](../bugs/replaced-machine-passes-for-its-successor.md), unless it has 0.2.0 |
| D68 | A script | A recovery ignored the cell that a group had left | [Mended](../bugs/recovery-ignores-the-cell-that-a-group-has-left.md), unless 0.2.0 makes it |
| D77, D83 | A script | Groups moved onto servers that awaited their swaps | [Mended](../bugs/groups-move-onto-servers-that-await-swaps.md) |
| D61 | A script | An added rack got whole groups | [Mended](../bugs/added-rack-gets-whole-groups.md) |
| D81, D83 | A script | Added shards had only removed candidates | [Mended](../bugs/added-shards-have-only-removed-candidates.md) |

The other promises that have a rule held, but for those that share one with these. At 71516f9b five of the eight scripts found their bugs gone, and so did a sixth once it read `also_lost`.
The two that wait for groups to move, onto the rack or the awaited servers, could not tell, since none moves there now.

| Seed | Pod | Result |
|---|---|---|
| 310101, 310102 | 5 servers, disk, keepalive, archives; 16, memory, TLS. Every act | D10, D25 |
| 310103 | 48, disk, 3 candidates | D10, D25; D16 in five calls; `answered` in one |
| 310104 | 5, disk, on two starved cores, safety alone | All held; one error of the recorder, which missed a renewal as the run ended |
| 310105 | The block device, under 1,112 faults | 157,498 blocks written, 350,113 read, none wrong |
| 310106-310109, 310113-310115 | 3 to 16, with 3 to 7 replicas | D10, D25. The last ended early, as its log grew too slowly to be archived |
| 310110 | 3, 3 replicas, TCP, keepalive | `kept`; D10, D25; D16 in one; an error of the recorder, which named a shard that did not exist |
| 310111 | 7, epochs of 1 s, 2 candidates | Ended early: a drain may rightly take 64 s there, and the recorder allows 30 |
| 310112 | 24; `pile_up` and storms | D48, D49 |
| 310116 | 9; `pile_up`, clocks, suspensions | `answered` in one call; D16 in one |
| 310117, 310118 | 10 and 5; `pile_up`, with storms or bad disks | All held |

## Verdicts, at c7ff1eeb

Another review ran new seeds, with the checker unchanged. Five runs recorded 399,000 calls and 5.3 million answers under 2,100 faults, and none lost a decision or gave a wrong answer.
All but the last ran side by side with the proofs of the bugs of 0.2.0, at a load of about 80 on 32 cores.

| Verdict | Promises |
|---|---|
| **Broken** (3) | D10, D16, D25 |
| **Broken by one call**, under the rule `answered` (5) | D1 and D8. The same rule speaks for B5, D75 and D77, though no value changed |
| Held in the record (85) | B1-B4, B6-B8, B10, B11, B13, B14; D2-D7, D9, D11-D15, D17-D21, D23, D24, D26-D32, D35-D37, D41-D46, D48-D54, D58-D71, D74, D76, D78-D82, D84, D86-D90, D92, D93, D99-D101 |
| Held in `tests/outside/volumes.py` (3) | D109-D111 |
| Not checked (32) | D47, which had no case, and the 31 of 9da2415, below |

- **D10 and D25** broke in the known way: after a recovery, shards with sets had no primary.
- **D16.** 13 calls got `DEADLINE_EXCEEDED` in place of their answers, though [one cause had been mended](../bugs/short-stall-makes-a-call-miss-its-deadline.md). Those that were looked at had deadlines of 0.5 s.
  A server then answers only 60 ms and a beat early, which a crowded machine may use up. That has [since been mended in part](../bugs/call-waits-to-the-last-for-a-tick-beyond-its-deadline.md). Seed 95206, on a quieter machine, had none.
- **D1 and D8.** One proposal with no deadline was `UNAVAILABLE` in one group, 3 s before its tick, while every memory was well. It was sent as its epoch came within 64 ticks, and its twin at another server was answered.
  7,200 proposals at that edge, in healthy pods, did not repeat it. A cause has [since been mended](../bugs/proposal-at-the-furthest-epoch-is-unavailable.md).
- **The map's log, by a script and not in the records.** With a timeout of 0.9 s, the first cell's leader was restarted every 2 s. For those 30 s the log kept a dead memory and `status` said nothing of it, in three runs of three.
  That is against D61 and D84, though both held in the records. With a timeout of 0.2 s and a restart every 4 s, it was replaced.

| Seed | Pod | Result |
|---|---|---|
| 95201 | 5 servers, disk, keepalive, archives | D10, D25; D16 in one call |
| 95202 | 16, memory, TLS | D10, D25; D16 in three |
| 95203 | 48, disk, 3 candidates | D16 in nine; `answered` in one |
| 95204 | 5, disk, on two starved cores, safety alone | All held; D10 and D25 seen, and not judged |
| 95205 | The block device, under 1,277 faults | 232,381 blocks written, 502,975 read, none wrong |
| 95206 | 48, disk, 3 candidates, after the others had ended | D10, D25 |

Of the 136 scripts that prove the bugs of 0.2.0, 133 found theirs gone. The other three:

| Script | It said | Why |
|---|---|---|
| `python-watch-from-the-past-starts-over` | There | The script no longer fits. The groups that are down now deliver their first epochs, and it takes them for healthy ones. Counted alone, the healthy groups keep the pace of the control: 1.3 million epochs in 50 s |
| `clock-step-seals-the-future` | Cannot tell | A leader had changed on the crowded machine, before the test proper. Run once more on a quieter one, it found the bug gone |
| `waits-begin-again-with-each-leader` | Cannot tell | Its pauses no longer change the leader often enough. The memory was replaced, and shards went home. Restarts in place of the pauses showed the fault of the map's log, above |

**Before that, at 7f7408cc,** eleven runs (seeds 94101, 94102 and 94104-94112) recorded 820,000 calls, and lost no decision. They broke D10 and D25, [D16](../bugs/short-stall-makes-a-call-miss-its-deadline.md),
[D53](../bugs/table-on-a-queued-link-passes-for-current.md), [D60 and D101](../bugs/pod-map-never-admits-its-heirs.md), and once D30, at a load of over 100. A script broke [B6, D66 and D100](../bugs/many-reboots-cost-sound-disks-their-votes.md). The links lead to the fixes.

## Verdicts, at 770a011

A third review added acts for the bugs mended since 887e051: a suspended machine, memories that are each of no use in another way, disks that are stuck in reads or fill beside an archive,
a second authority, and two more floods. Eight runs recorded 466,000 calls and 6.9 million answers under 2,700 faults, and none lost a decision or gave a wrong answer.

| Verdict | Promises |
|---|---|
| **Broken** (6) | D9, D10, D25, D48, D49, D62 |
| Held in the record (88) | B1-B8, B10, B11, B13, B14; D1-D8, D11-D21, D23, D24, D26-D32, D35-D37, D41-D47, D50-D54, D58-D61, D63-D71, D74-D82, D84, D86-D90, D92, D93, D99-D101 |
| Held in `tests/outside/volumes.py` (3) | D109-D111 |
| Not checked (31) | As at 9da2415, below |

- **D10 and D25** are given up on purpose after a recovery or a restore: a shard with a set has no primary, though its candidates live. The lost records may have dropped any of them, so the pod cannot keep
  both these and D43. The test is `shard-with-a-set-has-no-primary-after-a-loss`. Once a client had proposed a primary, both held.
- **D9 and D62.** One host hung, another's syncs hung, and a third was cut off. 379 calls with no deadline then waited up to a minute for their `UNAVAILABLE`, which is what is left of L1. It has [since been mended](../bugs/hung-disk-holds-calls-for-a-minute.md).
- **D48 and D49.** A cell was cut off, and had one live process. One of two C++ watches had nothing of its groups for 30 s. That fits `search-never-looks-beyond-its-standbys`, though the record does not show the standbys.
  The same rule speaks for D50, but no server had been added.

| Commit | Seed | Pod | Result |
|---|---|---|---|
| 9c98847 | 72001 | 5 servers, disk, keepalive, archives | D9, D62; one error of the recorder |
| 9c98847 | 72002 | 16, memory, TLS | D10, D25 |
| 9c98847 | 72003 | 48, disk, 3 candidates | All held |
| 0fdd4d4 | 72004 | 5, disk, keepalive, archives | All held |
| 0fdd4d4 | 72005 | 5, disk, on two starved cores, safety alone | All held; D10 and D25 seen, and not judged |
| 770a011 | 72006 | The block device, under 272 faults | 54,916 blocks written, 119,614 read, none wrong |
| 770a011 | 72007 | 16, disk, keepalive, TLS, archives, going home | D10, D25 |
| 770a011 | 72008 | 48, disk, 3 candidates | All held |
| 770a011 | 72009 | 24, disk, `pile_up` alone | D48, D49 |
| 770a011 | | `ctest -R outside-` | All 8 passed |

The checker changed twice. In seed 72001 a new act asked for progress with three of five memories out of use, and it now takes a minority. And after a recovery the recorder reports shards with a set and no primary
under a rule of their own, `named_after_a_loss`, and then proposes primaries for them. That counts as a breach, but no longer ends the run.

## Verdicts, at 9da2415

| Verdict | Promises |
|---|---|
| **Broken** (1) | D28 |
| Held in the record (93) | B1-B8, B10, B11, B13, B14; D1-D21, D23-D27, D29-D32, D35-D37, D41-D54, D58-D71, D74-D82, D84, D86-D90, D92, D93, D99-D101 |
| Held in `tests/outside/volumes.py` (3) | D109-D111 |
| Not checked: needs an idle machine (7) | B9, B12, B16, D33, D34, D40, D55 |
| Not checked: no rule for it (24) | B15, B17; D22, D38, D39, D56, D57, D72, D73, D83, D85, D91, D94-D98, D102-D108 |

"Held" means only that these runs did not break it. [The known issues](../../README.md#known-issues) break several of those promises with faults placed by hand.
Of D92 and D93 only tokens and a reload that changes nothing were tried. D47 had cases only at 62e72f5.

- **D28.** A process that restarts while its group waits for a recovery keeps a client's tag. Its token is new all the same.
  The first seal after a loss notes the new incarnations (`newcomers_to` in `src/ownership/seal.cc`), so no failover follows. 2d14155 does the same.
- **D32** was broken at 62e72f5 and at 1ba40f4, and is mended. With `failover = "tick"`, a new run's tenures were sent as Failovers.
- **Not judged,** since timing was not stable: on two starved cores, after a power cut with one hung disk, rival leaders kept some groups from resuming for a minute. [A cause has since been mended](../bugs/starved-heirs-wait-many-times-over.md).

## The last runs up to 9da2415

| Commit | Seed | Pod | Result |
|---|---|---|---|
| 852c397 | 9120 | 5 servers, disk, keepalive, archives | D28; two errors of the recorder |
| 852c397 | 9121 | 16, memory, TLS | D28; one error of the recorder |
| 81c9e60 | 9122 | 48, memory, keepalive | All held |
| c6d1aff | 9123 | 5, disk, on two starved cores, safety alone | D28 |
| e36ff54 | 9124 | 16, disk, TLS, archives | All held |
| ad91031 | 9125 | 5, memory, keepalive, TLS | D28 |
| 1ba40f4 | 9126 | 48, disk, 3 candidates | D28 |
| 1ba40f4 | 9127 | The block device, under 314 faults | 47,154 blocks written, 103,538 read, none wrong |
| 1ba40f4 | 9128 | 7, disk, changes of servers | All held |
| 9da2415 | 9129 | 16, disk, keepalive | All held |
| 9da2415 | 9130 | 5, disk, keepalive, `failover = "tick"` | One error of the recorder |
| 9da2415 | 9131 | The same, with that mended | All held |

## Where the checker changed after a failure

Each was traced first, and no seed was run again.

| Seed | What it said | Why, and the change |
|---|---|---|
| 9102 | Two sets of version 0 | An act changed the map's candidates. The shards that an act adds for itself are left out of the rules for sets |
| 9103 | A refusal within 64 ticks | It repeated a try that was refused at 65, and D6 makes that final. "Too far" is judged by a value's first try |
| 9106, 9107, 9113 | A restored pod lacks epochs; a crash | The recorder called removed servers, and misread `pod.json` |
| 9109, 9117, 9120 | No recovery; no replacement; a proposal passed over | The operator now does as a refusal says: sets the clocks right, forces, undrains |
| 9115, 9116 | A set that nobody asked for | `tenure server replace` asks for it. Only that set, less that server, is accepted |
| 9120 | UNAVAILABLE in a steady time | A new act left that time open while it filled every disk |
| 9121 | A Failover that was no business of a watch | It came in one response with the Settled that it was judged by. Failovers are now heard first |
| 9130 | DEPOSED with no cause | The recorder did not read `Settled.renewed`, which ends a tenure |

## Repeated at 8bf7ddd

Another review ran seeds 41104 (5 servers), 41105 (16), 41106 (48) and 41107 (5, starved, safety alone), with 1.76 million answers, and `volumes.py` with seed 6528. No decision was lost, and no answer was wrong.
D30 broke once, in seed 41106: during a flood a server was silent for 619 ms, and lost three shards. The machine was crowded, so that run cannot tell the flood from the load. Both are [known issues](../../README.md#known-issues).

## Repeated at 0de86b1

A fourth review ran new seeds after the fixes of clients, duels and rescues, on a crowded machine and with the checker unchanged. The four records hold 200,000 calls and 1.8 million answers under 1,300 faults.
No decision was lost, and no answer was wrong. Only D10 and D25 broke, in the known way: after a recovery, two shards with sets had no primary.

| Seed | Pod | Result |
|---|---|---|
| 83101 | 5 servers, disk, keepalive, archives | All held |
| 83102 | 16, memory, TLS | D10, D25 |
| 83103 | 48, disk, 3 candidates | All held |
| 83104 | 5, disk, on two starved cores, safety alone | All held |
| 83105 | The block device, under 239 faults | 56,166 blocks written, 122,908 read, none wrong |

`pile_up` was not run alone again, so these runs do not show that the breach of D48 and D49 in seed 72009 is gone.
