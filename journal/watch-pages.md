# Records for tables, and shares for servers

## The problem

Every moved shard was turned into a struct at its leader, again in each of two fan-out caches, and again at the watcher's process. Each cache sorted the moves by server in a hash map.
Failovers had a cache and a cursor of their own beside the epochs. A client that keeps the whole table was sent every move, though a [view](records-and-messages.md) says the same in a few bytes.

The plan was that the record travels to everyone. A server that follows its own shards would keep its *slice*, the rows for which it is a candidate, and fold each view over that.

## Options

**For a client that keeps the whole table,** the record travels, as planned. `Follow` gives the rows once, and then the log's records as they are. No process on the way reads them or keeps a table.

**For a server's own shards** we measured both, with `alternatives/views-to-every-server.cc`. Just over half of the servers die, and shards have 3 candidates. The figures are for one group, multiplied by the number of
groups: CPU time summed over all processes, and the bytes of the last hop. They are the range of three seeds, on a busy 32-core VM.

| Pod | Design | MB | Survivors' CPU, ms | Leaders' CPU, ms |
|---|---|---|---|---|
| 48 servers, 250,000 shards | Slices | under 0.1 | 8 | 0 |
| | **Shares** | 0.3 | 1 to 2 | 4 to 5 |
| 48 servers, 5 million | Slices | under 0.1 | 208 to 218 | 0 |
| | **Shares** | 5.3 | 12 to 14 | 70 to 72 |
| 1,000 servers, 5.2 million, 1,000 groups | Slices | 374 to 399 | 7,677 to 7,798 | 0 |
| | **Shares** | 10.6 to 10.8 | 146 to 151 | 166 to 175 |
| The same with 250 groups, and today's entries | Slices | 93 to 100 | 2,871 to 3,059 | 0 |
| | **Shares** | 10.5 | 66 to 71 | 135 to 176 |

**The plan was wrong for large pods.** A view has about a byte for each server, and each group has its own. At 1,000 servers that is 760 bytes, where a survivor's share of the group's moves is four shards.
So slices cost by the cube of the pod. A server must be handed its list in any case, so its share is the least that it can be told.

With 48 servers and 5 million shards the two are close on the critical path: 9 ms on each of 23 survivors, against 12 ms on each of 6 leaders. The prototype folds row by row,
and a fold in columns would be several times quicker, so slices could win a few milliseconds there. But they need a second mechanism for shards that any server may hold, and a third for rows that enter a slice.

**For a `Watch` of all shards,** the caller's process could fold the records and list the moves. We did not build that. A watch that resumes at another server would first need the whole table there, at the worst
moment, and each watch that is behind would need a table of its own. The caller must be sent every move anyway, so the page between the processes costs no more than the hop that follows it.

## What was built

One mechanism carries all three. A watch stands at a **topic** in each group. The answer names the next topic and has a **page**, and it stays true for ever.

- The number of the next failover is part of the topic. So a failover is an answer like any other, and its cache and its cursor are gone.
- A leader writes a page once, already sorted by server. A cache finds a share by its offset, and copies the bytes.
- A process has one set of feeds. Its watches and its subscribers read them in the same way, so a fan-out cache has no entries of its own, and shares the rations. Watches that are behind now catch up through the caches too.
- "The newest epoch" has a nonce in its topic, which each process renews when it passes the question on. That replaces the queues that opened one after another. `kCachedNewest` plants its absence.
- A follower's cursor is a position and a branch. The leader checks it against the entries' checksums, and sends any that it cannot serve to the rows. `kFollowAcrossFork` plants a missing branch.
- A leader keeps the records before a checkpoint for a second. Otherwise a follower that is a moment late would need all the rows.
- First listings get only the time that running watches leave, and wait while the API's thread is behind. A storage daemon's run is exempt.
- A watch asks for the tables of half a million shards at a time, and for more only while its watcher has room. A limit on open requests would let a group without a majority hold up the others.

## A crowd of watchers

5,000 filtered watches begin together, in 50 programs of 2 library clients each, on 16 servers with 250,000 shards. After 8 s, 9 servers go silent, and their clients move. One run of 16 s each, on a busy machine:

| Servers | Their CPU | Largest process | Most epochs that a watch was behind, sampled each second | Gaps |
|---|---|---|---|---|
| Before this work | 31 s | 49 MB | 5 | 0 |
| With pages | 18.5 s | 34 MB | 1 | 0 |
| And with first listings last | 16.7 s | 34 MB | 0 | 0 |

The second row has other changes to the cost of a step too, and the third is within the noise of the second.

**With all 100 clients in one program the crowd still feeds its own overload,** with any of the three. Most watches took 7 to 11 s to begin, and the servers used 78 to 98 s of CPU. The clients found all servers
silent. The likely cause is that they share one gRPC poller, which the first listings swamp, and that each move opens every unfinished listing again. That needs a change in the library.

## What is left

- The unit of work is a group. The page of a mass failover holds its leader for 1 to 2 ms for each 100,000 shards in the group, so about ten times that in the largest group that is allowed.
  A first listing has about as many entries, and was not timed.
- **The next bottleneck.** Each group writes its pages right after its own record, before the process's other groups have decided. In a separate profile of the last process of 48, with 5 million shards,
  pages for plain watches took about 150 of 383 ms before a follower's table was done. A large page should wait while any group of the process has a takeover, a view or a seal due.
- A leader lists the shares of dead servers too, which is half of a failover's page, and lists every move again in its seal.
- A new run of a storage daemon asks each leader itself for its first epoch, even in a large pod.
- A few watches of history that cannot be read now, through the fan-out caches, use up their process's ration for that group's history. Running watches are not affected.

## Wrong guesses

- **That varints made the leader slow.** Entries of a fixed 5 bytes took the writing of 2.6 million moves only from 72 to 89 ms to 62 to 69, for 1.8 times the bytes of the table above. We kept them, since they are simpler too.
  Most of the time was one mispredicted branch for each row, in the search for a failover's moves. Gathering the rows without a branch gave 36 to 39 ms. These are warm runs of the prototype, three seeds each.
  A single cold run still took 66 to 72 ms with both changes, on a busier machine. So what they gain in a real fault is not shown.
- **That one ration would do for a process.** The last process is its own cache at both levels. Its watches took all four places for a group, and waited for its cache, which waited for a place.
  The simulator found that within 400 seeds. Each level now has its own ration (`Following.TheLastProcessBeginsManyKindsOfWatchAtOnce`).
