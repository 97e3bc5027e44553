# A separate review

This is the last check of release 0.2.0 on one machine, at commit fc546cd. The review had written none of the system, but for one small fix that the review led to.
It went through [the promises](../../tests/promises.md), recorded what clients sent and got back while real daemons failed under load, and checked the record against each promise.
The machine was a busy 32-core Xeon VM, so this says nothing of speed. [The check on separate machines](../faults-on-machines.md) has its own page, and
[the journal](../separate-review.md) has the earlier passes.
Since then [the promises have been numbered](../../tests/promise-check/promises.md), and [the promise check](0.3.0-promise-check.md) gives a verdict on each for release 0.3.0.

## The record

Each row is one run of [`tests/outside/audit.py`](../../tests/promise-check/audit/README.md), with a new seed and 331 shards. None was repeated.
Together they are 254,668 calls and 7,925,601 decided answers. **No answer was wrong, but two of the twelve runs failed,** as told below.
In 35 runs at three earlier commits since the release was frozen, every rule held.

| Flags | Faults | Calls | Decided answers |
|---|---|---|---|
| `--seed 703` | Exits, pauses, restarts, cuts, torn writes, floods, old, empty and corrupt disks, a recovery, a restore | 34,125 | 1,384,631 |
| `--seed 701 --servers 48 -- --epoch-ms=200 --candidates=4` | The same, with 48 servers. **It failed** | 15,620 | 132,124 |
| `--seed 702 --servers 23 --durability disk --keepalive` | The same, with power cuts and storage daemons | 37,627 | 1,499,325 |
| `--seed 704 -- --failover=tick --epoch-ms=100 --candidates=4` | The same as the first, and no `Failover` may come. **It failed** | 30,831 | 1,321,356 |
| `--seed 705 --servers 19 -- --heartbeat-ms=100 --timeout-ms=180` | The same as the first, with a timeout of under two beats | 31,275 | 763,958 |
| `--seed 706 --servers 16 --seconds 60 --acts cuts_cross` | Messages cut along one line and memory links along another, so that reach is not transitive, while processes stop | 26,683 | 633,854 |
| `--seed 707 --servers 48 --seconds 60 --acts cuts_cross -- --epoch-ms=200 --candidates=4` | The same, with 48 servers | 27,230 | 442,278 |
| `--seed 709 --lasting --servers 16` | Slow and full disks, hung hosts, power cuts with machines that stay dead, a vouch, clocks that stay wrong by an hour, a log ahead of time | 14,599 | 603,513 |
| `--seed 708 --lasting --servers 48 -- --epoch-ms=200 --candidates=4` | The same, with 48 servers | 13,638 | 395,843 |
| `--seed 710 --lasting --keepalive --servers 7` | The same, with storage daemons | 14,969 | 590,326 |
| `--seed 711 --hops --servers 6` | Several failovers within an epoch, with every server's token followed | 4,988 | 98,061 |
| `--seed 712 --daemons` | Storage daemons hang, leave and restart | 3,083 | 60,332 |

During the first five runs the load was about 130 on 32 cores, and all of them slowed down at the same moment.

- **Seed 701** broke `watches_keep_up`, and ended there. Two watches fell a minute behind, with no gap, and did not catch up within 45 s. The recorder was making a seventh of its usual
  calls, and a watch that began at the newest epoch fell behind as fast. So the recorder was most likely starved, and the pod was not stuck. That is inferred, and not proved.
- **Seed 704** broke `candidates_in_order`, and the rule was wrong. Two rivals happened to ask for the very same change, and the second was told `DECIDED`, [as a repeat is](../../docs/shards.md#keeping-the-set).
  The rule now allows for that, and the same record passes.

| Also at that commit | Result |
|---|---|
| [The block device](../../docs/data-path.md): `tests/outside/volumes.py --seconds 200 --seed 721`, with 657 faults that overlap | 72,548 blocks written and 168,915 read. None was lost, stale or torn |
| Fourteen scripts that each showed a defect of f7ee726 | None showed it. One, for a filtered watch, could not tell during that load, because its client opened no second stream. In three more runs it could, and did not show it |
| [The runbook](../../docs/runbook.md)'s steps and every operator's command, on real daemons: `tests/server/test_runbook.py` and `tests/promises/test_operator.py` | All 14 tests passed |

The runbook's steps for archives, full disks, wrong clocks and hung hosts have tests of their own, which passed at 10436c8.
`make test-upgrade` passed earlier that day, but its watch for missed epochs ended early, because the programs were rebuilt under it. Such a run now fails.

## What it found

It found no wrong answer. It found these, and [they are mended](../bugs.md):

- A storage daemon of the block device went on saying that it was alive after another run had ended its table, so its volumes hung.
- `make test-upgrade` no longer built, and the list of promises had no row for upgrades.
- The runbook promised a log line that a young pod never writes, and the table of roles left out three calls.

It also read the tests that had been changed along with the code. [Three had become weaker than they needed to be](../separate-review.md#a-second-reading), and were tightened.

## What it missed

The same runs had passed at 4d47d2a, where other checks found real defects. So a clean pass is evidence, and no proof.

- The C++ client could fail to find a lone survivor. The audit speaks gRPC by itself, and uses neither library.
- With slow disks on an overloaded machine, leaders could depose each other until no epoch settled. The audit's own act for slow disks showed that in another run, and in none of these.
- A flood of watches could grow a process beyond its bound.

## What was not checked

- The units under systemd, the alerts in a running Prometheus, and the runbook's commands that are not Tenure's, such as `iostat` and `journalctl`.
- Real power cuts, clocks and disks, and cuts between single pairs of servers. Here faults are injected, and a cut parts some servers from all the rest.
- Faults that last for more than some seconds. `replace_after_ms` was 2 s in the runs with lasting faults.
