# Copies leave many sets in one step

## The problem

A dead server is a backup for twice as many shards as it leads, and their writes wait until it has left their sets. `SetCandidates` names each of those in a request and in the log.
Nothing measured that wait.

## Which guard

A request for "all of my shards" must not act when it comes late: after the copy was taken back in, after a shard went away and came back, or from an earlier run.
And its answer must say exactly which shards it covered, or a deposed primary would believe that it had dropped its successor.

| Option | Verdict |
|---|---|
| The primary's run, as first planned | It stops only an earlier run |
| A counter for each primary in each group | New state in every checkpoint, and a round trip to learn it. The answer must still list the shards |
| The time of each set's last change | A new column, and the same answer |
| The request lists the shards, and only the record is short | The leader still decodes, judges and answers each entry, several times |
| **A digest of the requests that it stands for** | Chosen. No state. Equal digests mean that the record does just what `SetCandidates` would have done, so one word answers for all |

These were weighed on paper, and only the last was built. Any mismatch falls back to the entries, so a repeat, a set in doubt and a value that was decided at once need no code of their own.

**One guard was missing.** An operator's list raises no version, so the fallback put the old list, less the dead server, in its place. The simulator found that (`--changes`, seed 367). The fallback now may only drop.

## What it costs

The machine had a load of 60 to 160 on 32 cores throughout, so these show proportions and no more. Each is the worst of two or three faults, in ms. No run had a violation.

| Row of `tools/targets` | Failover | Until writable | Target |
|---|---|---|---|
| `production-writable`, four runs | 139, 196, 143, 206 | 197, 312, 278, 312 | 80, **missed** |
| `dense-writable`, three runs | 258, 259, 269 | 369, 286, 1,506 | 81, **missed** |

The last two runs of each row had the index by primary, which is described below. One of `production`'s had 5,198 needless failovers, and the last of `dense` missed 7 epochs.

The floor is the timeout and two records, one for the view and one for the sets of the shards that it moved: about 62 ms with synced disks.
The bottleneck is the thread of each of the six leaders. These are its CPU ms in one profiled fault, before the last two changes below:

| Work | `production-writable` | `dense-writable` |
|---|---|---|
| All | 155 | 200 |
| Judging these records | 20 | 31 |
| Applying them | 12 or more | 30 |
| A checkpoint in the midst | | 25 |
| Pages for watches | 7 | 17 |

Every other process spends 20 to 30 ms on its daemon's tenures, and each daemon about 10.

| Change | Gains |
|---|---|
| `CopyIndex`: one pass over the table for each dead server, and not two for each record | The passes were the top two symbols of a profile at 7.2 million shards. The one that is left takes 12 ms of a leader |
| An index by primary, so that a record costs by its own sets | **A wrong guess.** Judging took 19 ms in place of 20 in `production`, and 71 in place of 31 in `dense`, most of it in fetching rows out of order. That is one profile of each |
| Checkpoints are put off, as after a failover | They took 8 ms in place of 25, together with other changes to their timing |

The wrong guess was that all primaries would share one or two records. They hear of a death at different times, and then again speak for the shards that they gain.

## What is next

- The index by primary has gone since. [This patch](alternatives/copies-by-primary.patch) keeps it, and [a later entry](telling-before-sealing.md) has the figures.
- The leader works each change out twice, to judge it and to apply it.
- A shard that the view has moved needs a second round. A view could drop the old primary itself, but only for a daemon that has said that its own copy is good.
- Daemons on `Serve` cost the leader a page of tenures, with their sets, before clients get theirs. `daemons-die` went from 62 to 85 ms when its daemons began to hold tenures, and `production` from 93 to 99, in one run of each.
