# The hot paths

Three figures were short of their aims: a commit took 10.6 µs against 5; a lone survivor needed some
55 ms to seal and announce 250,000 moves; and under full churn a pod missed epochs at 5 million
values a second, where we want 10. All three are better. **Neither aim is met.**

All figures are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, with 60 to 150 other threads
runnable, some of them in the real-time class too. Each is one run of a few seconds, so differences
of a fifth mean little:

    chrt -r 1 tools/measure one-decision 1 -- --seconds 3
    chrt -r 1 tools/measure lone-survivor 1 -- --seconds 11
    chrt -r 1 tools/measure full-churn 1 -- --seconds 5

## The steps

| Each on top of the last | `full-churn`: settle median, p99 (ms) | Its commit (ms) | `lone-survivor`: worst failover (ms) | `one-decision`: commit (µs) |
|---|---|---|---|---|
| Before | 24.5, 39.7 | 7.1 | 246, 254 | 10.6 |
| 1. Lists of numbers in bulk (42b7db3). Heavy writes leave group by group, and lists are allocated once (db5d9c4) | 19.0, 26.7 | 4.3 | 225 | 10.9 |
| 2. A bound on a step's work, watchers before proposers, and peers woken in mid-step (7d45013) | 17.3, 24.0 | 3.5 | 223 | 9.6 |
| 3. Commits timed from the first post (60117f9) | | | 224 | 5.6, 6.3 |
| 4. Checkpoints put off, and fewer early wake-ups (1ea14ba) | 18.0, 26.3 | 2.7, timed as in 3 | 222 | |

The first outage of `lone-survivor` (`--seconds 6`) falls just before a tick, so its failover is the
timeout, the takeover and the seals, and no waiting for an epoch. In two pairs of runs it took 152
and 156 ms before, and 132 and 106 ms after step 4.

**Lists.** Appending to a string checks and stores its size for every number. A type that is all
numbers has a known greatest size, so its lists now go through a bare pointer. The bytes are the
same.

**Heavy writes.** A step used to build five copies of each of 48 seals before it sent any, all in
fresh pages. Now they leave once 64 KiB have gathered, and the next group reuses the RAM. Light
records still share a request.

**The bound.** Beats leave only between steps, so a leader with long steps was deposed. The groups of
a cell now take turns, up to 65,536 values in a step, and a step takes in 512 KiB of messages.

**Checkpoints.** A large seal makes a checkpoint due at once, and the profile showed the survivor
writing them while it was still answering watchers. They now wait a quarter of an epoch, unless the
log has grown to twice the size that calls for one.

## The commit: most of the gain is a change of measurement

`commit_us` is defined as from posting a record until a majority has it. Its clock used to start when
the leader *chose* the record, some 3 µs before the first post. Step 3 moved the start to that post.
**It made nothing faster**, and figures from before it, such as those in
[rings-against-tcp.md](rings-against-tcp.md), cannot be compared with later ones. Timed the old way,
steps 1 and 2 are within the noise.

| Six alternating pairs of runs | Commit, µs | Memory operation, µs |
|---|---|---|
| Before, timed from the choice | 9.6 to 16.0 | 3.8 to 5.7 |
| After step 3, timed from the post | 5.4 to 9.3 | 3.4 to 5.4 |
| Aim | 5: **missed** | 2 to 3: **missed** |

The bare fabric needs 4.0 µs for a majority of 300 bytes, so there is little room. What is left is the
way from the replies to the count, on which each operation frees three nested callbacks and a map
node. We did not try to flatten those, or to encode a record's head once for all five memories; the
second would shorten only the part that is no longer timed. ([tails.md](tails.md#one-decision) later took off
another 0.5 to 1 µs.)

## The ceiling

`full-churn` with `--set pod.shards=N --set load.moves_per_epoch=N`. No run that finished reported a
violation.

| Values a second | Code | `leaders_per_cell` | Result |
|---|---|---|---|
| 5 million | Before | 1 | 15 of 20 epochs missed, 168 ballots |
| 5 million | Step 2 | 1 | None missed; settle p99 92 ms |
| 5 million | Step 4 | 1 | None missed in two runs; p99 109 ms, and 181 under `perf` |
| 5 million | Step 4 | 8 | Worst settle 0.3, 3.9 and 6.0 s; two more runs were cut off unfinished |
| 7.5 million | Step 4 | 1 | 9 of 15 missed, and 20 of 20 |
| 7.5 million | Step 4 | 8 | 20 of 20 missed |
| 10 million | Step 4 | 1 | 25 of 25 missed, under `perf` |
| 10 million | Step 4 | 8 | The bench gave up waiting for its warm-up to end; we do not know why |

We expected eight leaders to a cell to raise the ceiling, since at 7.5 million the busiest process
uses a whole core. On one machine they lower it. Our guess is that a call then becomes 48 messages
instead of 6, and each wakes a process.

Past the ceiling the pod does not level off but collapses, to 1% of the moves in the worst runs.
Leaders are deposed, their queries are asked again, and clients retry. In the run at 10 million, the
processes' own threads had 19% of the CPU and the memory hosts 3%; the rest was the bench and gRPC.
So a bench on other machines may find a higher ceiling, but the collapse is a defect either way.

At 5 million, a leader's time goes to copying (20%), to sleeping, signalling and waking (22%), and
then to making seals (5%). A record is copied four times for each memory on its way into the ring,
and as often again for the log. Sharing those bytes is the next thing to try.

## What failed

| Tried | Result |
|---|---|
| Counting reads too towards the 64 KiB | A takeover's grants left in separate requests: 840 permission changes in `lone-survivor` instead of 190. Only writes count now |
| Waking the peer for every frame over 8 KiB | `eventfd_write` was a quarter of the survivor's profile. The threshold is now 40 KiB |
| Not decoding a seal that the leader has just encoded | Not built: after step 1, decoding lists of assignments is 2% of a leader's time, and one way into the table is worth more |

One thing is unexplained. In about half of the runs of `one-decision` during steps 1 to 3, a live
process lost its shards, against none of five runs of the old code in the same minutes. It did not
happen again in ten later pairs of runs. Other real-time work on the machine may have held a process
off its core, but we did not catch it doing so.
