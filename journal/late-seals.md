# Proposals for an epoch that gets no seal

**Problem.** Once, on a machine that was also compiling, a test proposed a live primary 12 s ahead and got the old value
back. No leader had changed. We had two guesses: the leader had counted itself dead after a stall, or it had passed over the epoch.

We stopped every program of a real pod from 50 ms before a tick. After 150 or 300 ms the proposal won, 4 times of 4. After 600 ms it lost, twice of twice, under
the same ballot. So it was the second guess. A late leader seals the newest epoch that it may, and those before it
are "unchanged". We had meant that for outages, when nobody holds a proposal, but a leader that has only stalled holds them all. The API
says that a proposal is passed over if its primary is dead, and this one was not.

**Options,** in the simulator, with epochs of 2 ms, a round trip to the memories of 2 to 4 ms, and a proposal for each of 500 epochs
(`LateSeal.KeepsUpAndLosesNoProposalWhereARecordTakesLongerThanAnEpoch`):

| | Proposals lost | Most epochs behind |
|---|---|---|
| Seal only the newest epoch, as before | 172 | 3 |
| A seal for each epoch that has proposals | 0 | **176, and growing** |
| One record of early values for all such epochs, then the seal | 0 | 7 |

The second is one line, in place of the body of `Desk::move_towards`: `seal(first_proposed(table_.settled() + 1, epoch))`. It was our first
thought, and it passes the test of a stall. But where a record takes longer than an epoch it never catches up, and no shard fails over on time again.

**Chosen: the third.** However long the stall, it costs one record more, and only if proposals wait. It needs no new format, since values decided at once
already lie ahead of a seal. Beyond a million early values in a group, the rest [wait for a further record](bugs/late-leader-passes-over-a-million-proposals.md).

Since 0.5.0 [the seal itself carries those values](bugs/tables-stall-on-slow-disks-under-load.md), unless they are very many.

**Under a flood,** dropping proposals had shed load, and an early value is dearer than a sealed one: 45,000 proposals for a group of 150,000 shards took 7.0 ms
that way and 3.1 ms by a seal, with the next seal in both. So we also tried a seal for each epoch while no more than four behind. These are missed epochs, with needless failovers in brackets. The runs took turns
on 8 cores of a 32-core Xeon 2.6 GHz VM that was busy, at a load average of 16 to 60:

```sh
tools/measure full-churn SEED -- --seconds 6 --set pod.servers=16 --set pod.shards=N --set load.moves_per_epoch=N
```

| N | Epochs | Dropping them | Early values | Seals first |
|---|---|---|---|---|
| 1,400,000, seeds 21 to 28 | 240 | 17 (0) | 9 (5,072) | 25 (21,059) |
| 2,400,000, seeds 11 to 17 | 210 | 95 (108,253) | 107 (198,204) | 91 (90,673) |

Single runs of each kind missed anything from 4 or fewer to 24 of 30 in the second row, so the misses do not tell them apart, and we kept the simpler. Early values may cost needless failovers under
such a flood: three earlier pairs of runs had 51,543 against none. We have not measured it on a quiet machine.

**What it does not mend.** A proposal is stored nowhere until it is decided. If its leader falls at the tick, it can reach the next one after the seal.

## The other tests under stalls

We then ran about 168 of the tests on real pods five times each, on 8 cores, and stopped some or all of each test's programs for 100 to 600 ms, every 0.25 to 1.5 s on average.
None gave a wrong answer, nor did any of the audit's 24 acts, run once each in the same way. Besides this test, these failed:

| What failed | Whose fault |
|---|---|
| `tenure recover` said that no group needed it, when none had answered | The command's. Mended |
| A blocked watcher was never ended, and keepalives did not come | gRPC starts its wait afresh after a stop signal, so an idle process's timers came late |
| Six tests expected a stalled server to keep its shards or its place | The tests'. Four were given a timeout of 1.5 s, and two try again if a replacement or a recovery is refused because memories are silent or behind. Their [review](checks.md#the-fourth-look) changed some again |
