# The replica library

`src/replica` keeps rules 9 to 12 of [the design for copies](copies.md), so that a storage team need not. This entry has its interface, the choices within it, and how it is checked.

## The problem

[The guide to a data path](../docs/data-path-rules.md) has ten steps and dozens of rules. A trial store took 22 rules, left three steps out, and stalled eight shards by mistake.
The only whole implementation was the block device, which has a thread for each volume and has never run in the simulator. [The model](../spec/copies/README.md) checks the rules, but no code that keeps them.

Three users were in mind: the block device, a key-value store on SQLite in about 150 lines of Python, and a benchmark with 250,000 shards.

## The interface

One `Replica` holds all the shards of one server. It has no I/O, no threads and no clock, and is driven in steps, as the `Node` is.

```cpp
Replica replica({.self = server, .seed = random});
for (auto [shard, stamp] : stamps_on_disk) replica.load(shard, stamp);

replica.begin_step(now);
replica.write(call, shard, data);        // From a client. So is read().
replica.receive(peer, header, data);     // From another server.
replica.finish(job, result);             // From the disk.
replica.take(events);                    // From the pod.
Output& output = replica.end_step();     // Messages, jobs, answers, calls of the pod, notices.
```

| The user's duty | In the interface |
|---|---|
| Apply writes in order, with their stamps, and sync before answering | Jobs `kWrite` and `kRead`, and `finish` |
| Store one small stamp for each shard | `Job::stamp`, which is 32 bytes, and `load`. Jobs `kStamp` and `kErase` |
| Copy a shard's data when asked | Jobs `kReadPiece` and `kApplyPiece` |
| Carry messages between servers, and authenticate them | `Output::messages` and `receive`. They may be lost, repeated or overtaken |
| Pass requests to the pod, and its answers back | The plain structs of `pod_calls.h`. This needs no judgement, so a binding can do it once for all users |

The user never sees a token, a set or a retry. A shard that waits brings a `Notice`, and `explain` turns that into the cause and an operator's next step.
One duty is left that no library can take: a client that gives a write up and sends a later one must number them, since the first may still land. A write returns the result of applying it, so a store can refuse a repeat in its own data.

### The options

| Option | Why it lost or won |
|---|---|
| `begin`, `admit` and `end`, with the user sending each write | The first sketch. The user must then hold a write while the set changes, send it again, keep its order against a fill, and know when to stop. Those are the rules that the trial got wrong |
| The library copies the data into its messages | The fewest duties, but a copy of each block for each peer |
| Numbers that stand for the user's buffers | No copies, but the user must free each at the right time |
| **Shared pointers that the library never reads through** | Chosen. No copies and nothing to free. A message is a header and a list of those |
| A `resync(shard, server)` that the user does by itself | It needs a second channel, and the user must merge it with the writes that go on |
| **Pieces that take their places among the writes** | Chosen. A small shard is one piece. The target's result goes to the reading of the next piece, so a block device can exchange checksums and send only what differs |

### Who calls the pod

At first the C interface returned the pod's calls as actions too. The link of `serve.h` could make only four of the seven, so a C user needed a gRPC client, and the Python binding had 130 lines that made them again.

| Option | Why it lost or won |
|---|---|
| Three more functions in `serve.h`, and a few lines of glue | Every user writes the same glue, with the rule about the order of a lookup's calls |
| The C++ client inside the library | It brings gRPC, Protocol Buffers and their threads into the daemon |
| **The C library owns the link, and makes single calls with the same small HTTP/2 code** | Chosen. The user polls one descriptor, and Python only wraps it. `src/replica` still has no I/O |

Each series of calls begins with a `Ping`. That costs a round trip, but finds a silent process in 100 ms where a call may rightly take 2 s, and it lists the other processes.
A proposal counts its epoch from the one that the lookup has read, so the library needs no third copy of the clients' rule for the coming epoch.

## Where the code says more than the model

The model has one write in flight, atomic fills and no messages. These choices bridge that.

**Sessions.** A fence begins a session, whose number the copy draws. Every later message names it. That one check stands for "a primary uses only the run of a copy that it has fenced", and also voids the late messages of an earlier fill.
A number for each peer's run was the other option. It is smaller, but runs have no order, so a late message from an old run could displace the present one.

**A copy reports only what is synced,** and a report is its whole state. So nothing is lost with a report, and data is sent again only when a report shows that it is missing. A slow disk costs no repeats.

**A write's stamp has the version from when it began.** The stamps under one token then form one rising sequence, whichever copy is behind.

**A takeover keeps the best group of members that agree, and not the furthest.** Every member that has run all along has every answered write, and anybody may shrink a set, so any such group is safe: the model's primary may lose patience with the furthest.
The best group is one that has `min_copies`, and then one that has the primary's own copy. Keeping the furthest would move the shard a second time whenever the new primary had missed the last write.

**Members that differ catch up first.** A primary may die with its last writes on only some members. At first that cost two records and a fill of the whole shard, during which writes waited if fewer than `min_copies` agreed.
Now each copy keeps the data of its last writes until their primary says, at its next tick, that every copy has them. A successor recalls those from the furthest member and passes them on with their old stamps.
The model needs no new step for that, since it is the run in which the last primary's messages arrived before the fences. In the tests' hops of 1 ms, the first write takes at most 10 where it took 16, with no record and no fill.
If the writes are forgotten, or a member has not caught up after a quarter of the patience, that member is fenced anew and the takeover goes on as before. Without that fence a write could land after the member had been judged, and pass for the successor's first.

| Who forgets the data, and when | Why it lost or won |
|---|---|
| One ring of a fixed size for all shards | It needs no message. But the other shards go on writing while the dead primary is waited for, so under load they push out just the writes that are wanted |
| Each write says how far all copies have come | No message either, but every idle shard holds its last write, which is 2 GB for 2,000 volumes with writes of 1 MB |
| **The primary says so at its next tick** | Chosen. A copy holds a tick's worth of writes, for one small entry in a message for each shard that was written |

**A primary reads and fills only from its own copy.** If that leaves the set, it finishes its calls and resigns. So it never has to take over twice in one tenure.
That also ends the danger of filling a member in place, since a successor that writes no record has fenced the source. The library drops a restarted member first all the same.

**A fill outlasts a change of the set.** The target keeps its session and gets every write, so it is as good as one that was filled a moment ago. A copy that is being added is asked for again in the same way.

**A set grows to at most one more than its homes,** which is all that the pod allows in a very large group. A member that is no home makes room for one that is.

**A new shard begins on all its members at once.** The model keeps one blank copy and fills the others, which would take three records for each new shard. Blank copies cannot be torn, so one record does.

**The copy asks to be erased.** The primary does not know who has a left-over copy, as when that server was down during the move. A copy that finds itself neither a home nor a member asks, and the primary answers only after a round like a read's.

**Waits are counted in ticks.** A primary that wakes from a pause has counted one tick, so it blames nobody.

**Idle shards are tended in slow rounds,** of 1,024 rows a tick. Stamps, checks of copies that may have restarted, and lookups all happen there. A death therefore starts no pass over the table, and a failover's first writes have the disks to themselves.

**A shard without processes is claimed when a client calls for it, or when its set needs mending.** At first only a call counted, since a group has room for 16,384 interim tenures. But an idle volume then never got a lost copy back, as it had in the old block device.
A copy now goes on looking its shard up while that has no primary, since no stream tells it of an operator's change. A home that is no member asks the members to look.

| How members know that an interim primary is already at work | Why it lost or won |
|---|---|
| They do not, and claim whenever the set is short | With one home dead for good, two members depose each other for ever, and each turn costs two records |
| Their stamp has the set's version | It costs no message. But if that primary dies and the missing home returns, nobody claims |
| **The primary of a set that needs mending tells them so in each slow round** | Chosen. They claim once it has been silent for two patiences |

A daemon makes at most 256 such claims until its process is back. Otherwise a mass death of processes, which leaves many sets short, would use up the room that shards in use need.

## The oracle

Each simulated shard is two lists. A write appends its number, and every answer returns the whole list. So linearizability comes down to three checks: of any two answers one begins with the other, an answer has all that was answered before its call began, and a write is last in its own answer.
The oracle also looks at the disks, to see that a write was on `min_copies` of them, and to keep the faults within the model's promise. [The simulator's reference](../src/lab/sim/README.md#the-replica-library-replicas) lists the faults and the checks of progress.

## What catches each mistake

29 bugs can be planted in the library. For each, the table gives the model's guard and how many seeds the simulator ran until it had found three failures, in a search of at most 500.
`tests/planted` runs the simulator for those that it catches often. The others have scripts, which use the real library with a pod that does as it is told.

| The bug | Guard | Seeds | In the tests |
|---|---|---:|---|
| A copy obeys whoever asks | The fence | Not counted | Simulator |
| A primary goes on using a copy that has restarted | Sessions | 11 | Simulator |
| A restarted copy counts as having run all along | `all_have_run_all_along` | 10 | Simulator |
| Members are not compared | `equal_last_writes` | Not counted | Script |
| A member is judged while an old write is on its way to it | | Not counted | Script |
| Whole stamps are compared | `compares_only_last_writes` | None | Script |
| A new set needs no record | `answered-while-new` | None | Script |
| A set in doubt trusts its members | `doubt_needs_record` | 450 | Script |
| One recent member ends the wait | `waits_for_all_members` | 33 | Simulator |
| Only members are ever asked | `looks_at_stamps` | 10 | Simulator |
| Only homes are asked | `asks_every_server` | 29 | Simulator |
| The same, in doubt | `doubt_asks_every_server` | One in 500 | Script |
| A stamp from before a recovery counts | `stamp_is_since_loss` | None | Script |
| The newest copy must be a member | `takes_newest_anywhere` | 26 | Simulator |
| Restarted copies with one stamp all stay | Torn writes | 140 | Script |
| A blank set begins empty | Unmounted disks | 42 | Simulator |
| An old copy is served beside blank ones | Unmounted disks | Not counted | Script |
| A silent member is passed over, and stays in the set | The set | Not counted | Script |
| The record comes before the first stamp | `stamps_blank_first` | None | Script |
| A deleted shard's data stays | `born` | None | Script |
| A read needs no stamp | `stamp_before_answer` | Not counted | Script |
| A read asks nobody | The fence | 246 | Script |
| A read leaves out a copy that is being added | `reads_ask_added` | None | Script |
| A write does | `writes_reach_added` | 199 | Script |
| One copy is enough | `min_copies` | 11 | Simulator |
| A copy rejoins unfilled | `rejoins_by_filling` | 23 | Simulator |
| A fill does not read the set | `fill_reads_set` | One in 500 | Script |
| A set is worked out from a death | `events_give_sets` | 31 | Script |
| A set that was read is adopted | `late-read` | One in 500, as a stall | Script |
| A copy erases itself | `erases_on_primarys_word` | 33 | Simulator |

Two guards of the model have no bug here. Without `writes_name_their_token` or the ban on filling a member in place, its runs need a deposed primary that fills from a copy other than its own.

### What the first runs found

- **A slow round charged a follower a whole round of silence** for a stamp that it had only just been sent. Idle shards dropped and filled their copies for ever. The check that copies come to rest found it at once.
- **A fence ended a copy's need to look itself up,** so a left-over copy that a takeover had merely compared stayed for ten minutes. A real pod found that. The simulator had hidden it, since its lookups come every 300 ms.
- **The oracle was wrong twice.** It judged an answer by homes that had come later in the same step. And it counted on a copy whose erasure had already been ordered when every member's disk went bad.
  The model erases in one step, so it has no such moment. No protocol can close it. The oracle first excused a shard if any disk had gone bad between the copy's lookup and its erasure, which would also have hidden an erasure that was wrong.
  Now it excuses none. Instead, the faults do not count on a copy that has heard that it is left over, so they spare a member.
- **A removal can take the last good copy,** as 1 of 1,500 seeds showed once removals were dealt. One member's disk was blank, which nobody knew yet. An operator shrank the set to that member, and removed the other.
  A removal waits only for the sets that have the leaving server, and not for a short set that has dropped it. We first called that the loss of every disk, and let the simulator remove only a server whose disk could be lost. That was wrong: [the pod now waits for such sets](moving-copies.md#the-rules), and the simulator removes any server. With that wait taken out again, seed 462 was the first to fail.
- **The check of progress was wrong twice,** in 2 of 3,500 seeds. In one the simulated operator did not restart the pod map, as a refused recovery told it to. In the other, with `min_copies = 1`, two processes and a third server's daemon died together.
  A view excused the two servers whose daemons lived, and left the dead one. Rule 4 allows that, so the check now asks for a live member and not a live home. But that shard waits though two good copies answer.

### What the block device's tests found

They stage faults that the simulator's oracle excuses, or that its steady calls hide.

- **A blank copy counted as an answer,** unless all were blank. After a recovery, with the two good disks not yet mounted, a dropped copy was served and then filled them. So was a snapshot beside two unmounted members.
  The first fix made any blank member or home stop a takeover by stamps. Then a power cut that cost one disk stopped all its shards, and so did a restore from before a move, whose old homes are rightly blank.
  So the library waits only if `min_copies` disks are blank and fewer copies are recent. The block device has always promised the stricter rule, which also catches two snapshots beside one blank disk, and asks for it with `waits_for_every_disk`.
  Blank homes at first counted whenever every server was asked. But after a power cut, the removal of two lost servers gave their shards two new homes, which passed for lost disks and stopped those shards. They now count only for a set in doubt, or with that option for a set of one. That too stopped new shards, in 4 of 17 starts with 2,000 volumes: the pod had excused two slow homes before they began. So it does not count a member whose stamp has no version yet.
- **An idle primary never noticed a dead link.** If its clients were cut off with the copies, no call came to show it, and it kept the shard for ever. A peer that misses two pings now has its copies checked.
- **A home whose process alone had died was never filled again.** The pod excuses only the deaths of the last second, so a peer that is heard from after that counts as alive.
- **An interim primary that was cut off dropped both good copies at once.** It now ends its tenure once for each version of the set, so that the others get a turn.
- **A primary whose process hung went on serving a deleted shard,** since its stream neither ended nor said anything. One tenure is now looked up every ten slow rounds, and all of them while that shows a shard with no primary.
- **The slow rounds were as far apart as the patience is long,** which may be 20 s. They now begin at least every 500 ms.

### Idle shards in doubt

After a recovery only the last primary looked an idle shard up, and it always proposed itself. If it was drained, leaving or gone, the shard stayed in doubt for ten minutes, and held a removal up.
A daemon now proposes itself only once, and then any member. It also looks all its copies up after `LOST_ALL`. The simulator had hidden this, since it looks every copy up every 300 ms.

Two kinds of shard in doubt still get no primary by themselves, and the simulator met both once it removed servers freely. In each the removal wrongly blamed the shard's primary. It now names the doubt and the step, which the simulated operator takes.

| The shard | Seeds | Why nobody mends it | The step |
|---|---|---|---|
| No daemon has a copy, so none knows of it | 1029 | It would wait for an operator's word about its blank disks in any case. A daemon could find it only by listing the pod's shards | Read it |
| Its set has gone back to servers that are leaving | 1985, 11524, 12745 | No proposal wins for a server that is leaving, and the removal waits for the doubt to end | Call the removal off until it serves |

Seed 13693 is [the known case](../README.md#known-issues) in which those servers have already been removed. The repair for both is to let a proposal name any home of a shard in doubt, which changes what a seal decides.

### A read that went back

A check of the key-value store's history found this. Two of three daemons died under a write, which then waited on the last copy. Reads showed it. That disk was lost, an operator reset the set, and the value went back.
The simulator had hidden it, since its faults spared any disk that was alone with what a read had shown.

| Option | Why it lost or won |
|---|---|
| No reads while a set has fewer than `min_copies` | Simple, but it also stops the idle shards, which are most |
| Answer with the state before that write | The user applies writes in place |
| Hold only the writes that this primary has not seen on enough copies | It misses a lone successor, whose last write may have reached nobody else |
| **Each copy notes whether its last write has reached `min_copies`, and reads wait otherwise** | Chosen. The primary says so in the message that already lets copies forget their writes, and tells idle copies in the slow rounds. A restart forgets it |

A successor cannot tell an acknowledged write from a lone one if the primary died within a tick of it, so no rule gives both reads on every last copy and reads that never go back.
The block device had promised the first, and for a while kept it with an option of the library. [That option is gone](bugs/block-device-reads-a-lone-write.md), since an answer that goes back is worse than a wait.

### A drained server with the only trusted copy

The same check drained a server, and restarted the shard's other two daemons. The new primary rightly made the drained copy the set, and so deposed itself. No drained server gains a shard, so the shard stopped until an undrain.
To let a view name a drained server would change what old records decide. To fill the primary from another copy would need a second kind of fill. Instead the pod now accepts the claim of a drained member while no member is in service, and that daemon fills the homes as it does those of any idle shard without a primary.
That takes two to four patiences, or one call of a client at that daemon.

### The advice about a blank disk

The line named the newest copy "so far", beside a command with a gap for the server. An operator who took it at its word could reset to a stale copy while a better one was silent, so the tests' operators read every file before they obeyed.
The line now names the blank and the silent servers, and gives the command only when none is silent. It also names the set's version, since a log keeps a dead daemon's last advice, and any takeover since then has raised the version. The tests' operators run the command as it stands.

## What it costs

`build/benchmarks/replica_speed` gives one server 150,000 shards with three copies each, in random order, and counts the CPU time inside the library until all are writable. That is one round trip, with 84 bytes sent for each shard.
The machine had 32 cores and a load of 40 to 80 throughout, so each figure is the range of a few runs.

| Step | At the primary, ns a shard | At another copy |
|---|---|---|
| As first written, by the wall clock | 3,120 to 4,050 | 640 to 930 |
| Rows are fetched ahead of their use | 1,340 to 2,000 | 280 to 530 |
| 128 rows are found side by side, and only once | 730 to 1,230 | 160 to 310 |
| The table lies in huge pages | 580 to 920 | 130 to 210 |

Most of the time is spent waiting for memory: a row has about 550 bytes, and a failover visits it three times. The process grows by 93 MB when a server has a copy of 150,000 shards and has gained them all.
A write costs the primary about 2 µs when all those shards are written at once, since calls are not fetched ahead.

## What is left

- **After a power cut every shard keeps one copy and fills the others,** as rule 11 demands. A store whose writes are atomic could skip that for equal stamps.
- **A shard that asks every server** holds 80 bytes for each until it has an answer from all. No limit applies, so a recovery in a pod of 1,000 servers needs 80 kB for each shard at its primary.
- **Nothing erases the copies of a deleted shard,** until its number is used again.
- **There are no leases,** so every read costs a round trip.
