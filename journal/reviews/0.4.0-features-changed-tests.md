# A second reading of the tests that 0.4.0's features changed

A separate review read what changed in existing tests, checkers, transcripts and the bench from 7549fc11 to df89a4a8. Most verdicts come from reading alone. No existing scenario or target was changed.

## Not accepted

| Change | Why | Now |
|---|---|---|
| The bench's meter excuses hand-overs (172f3626) | With daemons and failback, it also excused a needless renewal, a failover to a client's value, and without candidates nearly any needless failover. And it took an epoch's shards to be sorted, so it called true hand-overs needless: 128 in one run. No scenario in `scenarios/` has both settings | Mended: `WithHandOvers.*`. Two real runs count 177 and 258 shards gone home, and none needless |
| `Starved.ProcessesThatAreLate…` replaced (48d738b7) | One successor leaves out the pulses. The other leaves out the load, and delays of 100 to 500 ms | The longer test is back with its load and limits, and passes |
| The same, for 10% fewer requests at 30 ms late | Pulses give 2% fewer: 28,621 for 29,304 | Not restored. The promise has been withdrawn |
| `dark_cell.txt` recorded again (06ee4c25) | When a cell comes back, a rescuer now takes its five groups and gives them up again. The transcript was made to fit. No answer or epoch differs | Open |
| The simulator charges a pulse no CPU, at the process or the host | Beats were charged, and real pulse threads take about a fifth of a calm pod's CPU. So runs with a budget of cores are kinder than before | Open. Do not compare their figures with older ones |

## Accepted

| Change | Why |
|---|---|
| Log oracle: an heir's second buffer | It still needs the same record, ballot and incarnation on a quorum |
| Log oracle: a fork with a lower ballot | Only if the group could not resume, both when the ballot began and when it proposed. The fork gets every other check |
| Auditor, set oracle, plain rule | Each allowance needs a birth, a death, an `OutOfSync` or an announced restart |
| Liveness checker | With equal weights it is the old check. It has lost one excuse |
| Simulated clients accept `kUnheard` | Only for shards beyond the pod map. It is an `UNAVAILABLE`, which they always accepted |
| Simulated pauses and late pulses | A quarter of pauses now stop only the loop. No bound changed |
| Simulated daemons release promptly after the storm | The examination follows the end of every other fault too |
| Clock, failure detector and stale measures | The slowed clock's tests went with it. The stretch and its limit have a new test, and a rescuer still may not condemn before the timeout |
| `LeavingFormerCell`, and drains with `--force` or no time | The same faults and assertions, under the new layout and defaults |
| The five other transcripts; six threads | Order of lines, even history, one verdict fewer with the same failover, and the pulse thread |
| Promise check: refusals, moves and sets | Each allowance needs a recorded creation, deletion, release or `out_of_sync`. Without zones, `replaced` picks as before |
| Block device: waiting for a pause | The test raced with its own SIGSTOP. Its assertions are unchanged |
| Block device: unsent replies without `keepalive` | The test assumes one primary, and the failure's log shows late daemons and copies. It no longer shows by the way that a greedy client costs no daemon its shards |
| `client_under_poll` deleted, and the bench's poller | The library no longer uses gRPC's pollers. The same tests still run |
| The bench's daemons on `Serve` | The same `ttl`, and more work for the pod. They are other programs, so the CPU that they leave to the pod may differ |
| Seven scripts in `tests/defects` deleted | Each has an asserting test. That of the slow clock now checks the simulated server's lag, and no real table |

## Reading the last record on full disks (be403487)

It is safe. The new path returns an entry only if `is_shown_decided` holds for it, on the same branch, and it spans exactly the gap to the newer record. It calls the log complete only if a majority of that record's members, whole and in their own incarnations, hold nothing so far on. It writes nothing.
