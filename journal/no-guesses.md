# The replica library destroys nothing on a guess

**Problem.** Tests of 9247dd15 lost acknowledged writes in six ways, and each was a guess of a takeover. A new set meant both "never used" and "chosen by an operator", and both could begin empty.
A blank disk counted as a lost one unless `min_copies` members were blank. A reset fenced only its one member. `is_a_disk_missing` had grown a case for each earlier bug.

## The rule

A takeover that has no member which has run all along decides two things, in `src/replica/takeover.cc`.

| Question | Answer |
|---|---|
| Whom does it ask? (`scope_of`) | Only the members, if one has a stamp of the set's version or the shard has never been used. Otherwise every server |
| Whose blank disk stops it? (`missing_disks`) | Every member's. Every home's too, if it had to ask every server, unless the home is known to be new or erased |

Only a stamp or an operator's word ends that wait. A shard begins empty only if no server that was asked has a stamp.

A reset always fences every server that answers within the patience, so that the last primary stops if any of its members is within reach.

## What a stamp records

Stores keep a stamp as 32 bytes, and only 20 bits of those were spare. `src/replica/lineage.h` uses them for two facts, and the stamp of an erased copy holds a third.

| Fact | Use |
|---|---|
| The highest id among the members and homes | A restored pod that lacks this server waits for it. A primary stamps its own copy with it before it fills a new home |
| A mark of the shard's history, in 8 bits | It changes when a takeover goes on by a reset, an operator's word or after a loss. A copy with another mark is set aside, unless its last write is known to be in the shard |
| The token under which a copy was erased | Such a home is not a missing disk. Without this, every shard that had moved since a backup waited for an operator |

## Options

| For | Option | Outcome |
|---|---|---|
| Telling a reset from a new shard | Ask every server whenever a new set has one blank member | A new shard with one home would wait for any dead server |
| | A flag in every event | It changes the stream's messages and the C structs, for a case that is rare |
| | **A flag in `GetCandidates`** | Chosen. It follows from what the table stores already. A new shard with one home pays one lookup |
| The word about a lost disk | Shrink each set that has the server | It cannot take a set's only member out, and says nothing of a blank home |
| | Reset each shard | The command cannot know which copy is the newest. Only the primary does |
| | Let a reset to a blank server mean "go on from the newest copy" | That is the guess again: the operator may have meant a disk that is unmounted just then |
| | **An entry in the pod map** | Chosen. It is one change, however many shards wait |
| When the word ends | Once some stamp is newer than the word | A tenure can outlast the word, fill the new disk, and leave no newer token |
| | **It holds for the tenures that had begun** | Chosen. Such a tenure takes over only once, and any later one needs a new word |
| A reset outside the set | Always demand the word that the daemons are stopped | Safe, but an operator would then give the flag by habit |
| | Demand it if no member has a process | A process tells only a primary, so a drained member goes on obeying the last one |
| | **Demand it unless every process is up, or a member with a process is or becomes the primary** | Chosen. That member's daemon obeys no earlier primary |
| Servers that a restore lacks | Make `tenure restore` ask for their number | Every script that restores would break, and a wrong number would go unnoticed |
| | **Note the highest id in the stamps** | Chosen |
| A copy with writes that were given up | Compare counts of writes | A later tenure hides the fork, as it did in the block device |
| | Keep the last reset's epoch in the pod | It takes room in every row, and a restore loses it |
| | **A mark in the stamps** | Chosen |

## What it costs

- A power cut that costs one disk stops that server's shards until `tenure server lost-disk`. Before, they went on by themselves unless a store set `waits_for_every_disk`.
- If every member restarts just after a change of the set, a new home that has never been filled stops the shard too, unless as many copies as homes agree. The pod does not record whether a home has ever been a member.
- A reset takes up to one patience longer if some server is silent. So does the first takeover of each new shard in a group that has had a recovery or a restore.
- A takeover that waits for a member asks for `Status` every 5 s, once for all shards of its daemon.
- A read of a set that is too small for writes costs a lookup, and waits while the primary reaches no process or the group has no leader. That lets such a set be reset without `--daemons-stopped`, so a shrink that makes one may need the flag.
- A stamp takes 8 more bytes in RAM, and each entry of a message 2 or 3 more.
- A store that cannot set a copy aside needs an operator to move it away.

## What is left

- A copy that has been away through two forks is taken for one of the present history with a chance of 1 in 255.
- After a loss, the pod does not know a shard's later homes. If all of those that have the newest write are unmounted, while every earlier home shows a copy, the shard goes on from an old one. The good copies are then set aside.
- Stamps of 0.6.0 name no server, and stores that drop an erased copy's stamp keep no evidence of a move. The log then tells the operator to add the servers first.
- A primary whose process is up counts as told of a reset. If its daemon has lost both its stream and the new primary, it serves until its next lookup, for up to 5 s.
- Only `tenure shards` asks for `--daemons-stopped`. `SetCandidates` takes a reset as before.

## Tests

`ReplicaTrouble.*`, the scripts in `tests/replica/stage`, `tests/kv/test_lost_disks.py`, and the configurations `unmounted` and `reset-unmounted` of `spec/copies`.
