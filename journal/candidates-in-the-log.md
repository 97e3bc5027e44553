# Candidates and standings in each group's log

## The problem

A shard's candidates had three sources: the pod map, its set in the group's log, and the log's extract of the map, for a leader whose map was older than the log's.
Every map held every list, so one changed list wrote megabytes, and there could be only 262,144. A removal was a transaction between the map and all groups, driven by
polling, with lists that leaders held in RAM. And no failover can be derived from a record while its candidates lie outside the log.

**The rule now: a leader decides by its table alone.** With the pod's fixed seed, the table says who the candidates of each shard are, in what order, and who may gain shards.

## The table

| Part | Holds |
|---|---|
| `CandidateStore` | One store for lists and sets, in columns by index: source (drawn, an operator's list, or a set), number, start and length. The servers are one flat column. The number is a set's version, or a list's ticket |
| `Roster` | The map version that it comes from, how many servers exist, and the few that do not simply serve: standing, whether a swap is awaited, and whether this group has retired the server |

`candidates_of(table, index, drawn, shard)` gives the candidates, and `Roster::apply_to(lives)` who may gain shards.

## The records

They are cases of `ownership::Change`, by number. The earlier ones keep their bytes.

| No. | Record | Fields | Means |
|---|---|---|---|
| 5 | `OldMapRecord` | Version, extract | Format 2 only. It is read for its version, and never written |
| 8 | `Roster` | `map_version`, `servers`, `exceptions` | Takes the place of the last roster, and so ends every retirement. 4 bytes in a small calm pod |
| 9 | `NewLists` | `ticket`, indexes, ends, servers | Operators' lists. An index may lie beyond the table: the list then waits for its shard. 12 bytes for one list of three |
| 10 | `Retirement` | `servers` | These leaving servers have no last copy here. Until the next roster no set comes to rely on them |
| 11 | `Eviction` | `server` | The server leaves every set that has another server that stays and is not in doubt. Each such set's version rises by one |

A checkpoint gains the store and the roster. Its old fields for sets and for the extract are read, and written empty.
"This server is out of sync for all of my shards" would be an `Eviction` with a primary, and a shard's creation a `NewLists` and a `Growth` in one record.

## The changes

The map's log still puts operators' changes in order, so its stamps still stop late tries. The map keeps what processes need to find groups and to check calls:
servers, cells, addresses, standings as they are wanted, and the number of shards that has been announced. Only `pod/map_records.cc` carries any of that to a table.

- **Drain, undrain, add.** The map changes. A leader whose process has a newer map than its log writes a `Roster`, and a `Growth` if need be, before anything else. A leader whose process has an older map
  goes by its log like any other.
- **Lists.** (1) The whole input is checked against the newest map, so a refusal changes nothing. A map is decided that only stamps the shards, and its version is the change's **ticket**.
  (2) Each group that is concerned is sent its lists, and decides them as `NewLists`. A shard takes a list only if it has no set and no list with a later ticket, so a late try undoes nothing.
  (3) A second map announces the new number of shards. New shards are thus born with their lists, and a group that has sealed by the version that the caller is told has applied them.
  A change that stops between these steps is `UNAVAILABLE`, may have reached some groups, and is safe to repeat. A call takes 262,144 lists, so the command has the pod check all later parts before it makes the first.
- **Removal.** The map makes the servers leaving, and their memories move as before. Then the reconciler proposes a `Retirement` to each group, bound to the map's version. A leader decides it in order with
  `SetCandidates`, or refuses because of a last copy. If all decide it, the very next map removes the servers. Otherwise a map that changes nothing ends the retirements.
  Between the two, a primary's list that would rely on a retired server is `UNAVAILABLE`. Nothing is held in RAM. The groups' status is still asked, for the moves of memories, and so that a change which would be held up is refused before it begins. Safety no longer rests on it.
- **Replacement.** The map awaits the swap, so no set gains the server. Then each group is proposed an `Eviction`, which it decides or refuses. Once all have decided it, the map names the new machine.
- **One at a time.** While servers are joining or leaving, or a swap is awaited, another addition, removal or replacement is refused. `undrain` is the way back from a removal, and
  removing the newcomers from an addition. A server that is down can always be removed or replaced, which is the way on when one dies in the middle. So the checks for several swaps at once had to stay.

## Losses

The checkpoint that a recovery or a restore begins with takes its roster and its number of shards from the newest map, so no removed server comes back. Servers that are leaving count as retired there, since
their `Retirement` may have been lost. Lists cannot be brought back. The map notes that the pod has ever had any (`has_lists`), and a loss then withholds every shard of the group, as in a pod that keeps sets.
A withheld shard lets none of its candidates be removed or replaced, since its first set may be among the lost records.

## Migration

A map of format 1 or 2 may still hold lists. A leader copies its group's share into the log as `NewLists`, with that map's version as the ticket, and then writes the `Roster`. It writes nothing else before that,
and nothing at all while its old log names a newer map than its process has. Once every group has sealed by the newest map, the reconciler decides a map without the lists. Until then no list can be changed.
A restore makes the same records part of its first checkpoint. A log of format 1 names no map, so a leader that has found only an old one goes by that until the newer comes, as it always did.

## Options that were left

| Option | Why not |
|---|---|
| Lists with no map at all, for one record in all | Clients date a `Change` by the map's version. Two changes in a row would bear the same date, and a late try of the first would undo the second. Creating shards one by one will need its own request ids |
| One ticket for each group, and not for each shard | Changes of different shards would overtake each other. A list needs no version, so its ticket lies in that column for nothing |
| The number of shards only in the logs | Every process checks calls against it, and `Ping` tells it. It would have to be gossiped, and a growth would not be atomic |
| A roster only when a standing changes | A leader that skips a drain and its undrain would leave the log open to one that has only the drain. A roster for every map costs 4 bytes |
| Groups retire a leaver as soon as they can, for good | While another group holds the removal up, the other copy may die. The leaver then has the last one, and its primary could not drop its dead peer |
| Noting in the map when lists were last decided, to withhold only if the kept log ends before that | It was the first design. It needs rules for holes and for a second loss, and says nothing of lists that were set after a backup. The flag only costs pods with `sets = false` a `tenure resume` |

## Measured

`tenure shards` in a local pod of 16 servers and a million shards, with `durability = "memory"` and a timeout of 500 ms. Each list is three random servers. The two programs took turns, on three seeds, on a
machine of 32 cores whose load was between 60 and 120. The command's time includes waiting for the next seal, up to 200 ms. Bytes are the growth of all copies of the logs, in whole pages.

| Lists set | Before, at 6c51a194 | After | Map's log, before | After |
|---|---|---|---|---|
| One, in a pod that has none | 219, 248, 282 ms | 186, 256, 268 ms | 41 kB | 41 kB |
| 250,000 | 1,934, 1,771, 1,517 ms | 820, 787, 1,040 ms | 11 MB | Under a page |
| One more | 994, 1,043, 943 ms | 209, 223, 320 ms | 11 MB | Under a page |
| A million | Refused | 3,625, 3,383, 3,617 ms | | Under a page |
| One more after the million | | 323, 194, 407 ms | | 20 kB |

Before, one more list also wrote 11 to 36 MB into the groups' logs, as extracts and the checkpoints that they brought on, and three of the twelve changes that it accepted changed the ballots of 8 groups. Now it writes 41 kB at most, and no ballot changed.
The 250,000 lists write 13 MB there (15 before), and the million 86 MB, with the moves and checkpoints that follow. A first run, at a lower load, set the million in 2.4 s. That time has not been profiled.

## Wrong guesses

- The first scene for a list that comes between a group's report and its `Retirement` sent it 1 ms before the record. The planted bug was not caught: the whole window is shorter than that, and the report had seen the list.
- Allowing one change at a time was expected to delete checks. It deleted one, since dead servers must stay replaceable whatever else goes on.

**Separate review of the migration.** It upgraded [real pods of several cells](one-release-at-a-time.md#separate-review), and started the processes with the oldest maps first. No list changed, and no shard left its list or set.

## Separate review

On real pods it killed half of the processes during 14 changes of 60,000 lists, and five during each of two removals and two replacements, all under load. No shard left its list, and each refusal changed nothing,
also that of a list of four beyond a group's first 262,144 shards. It ran 7,500 new seeds with changes, of which two stalled by a fault of the simulator's operator, and 2,000 more that were weighted to reach 1,130 evictions.
It found and mended [a removal that could take a last copy after a loss](bugs/removal-takes-a-copy-that-a-lost-set-had.md) and [a list that was reported and not set](bugs/list-is-passed-over-by-an-old-count-of-shards.md).
The lists that a failed change leaves behind can give a later shard only a removed server, which is a known issue. Neither library finishes a change of lists whose first try has died, since it cannot tell that try from a later change.
Three of the 14 commands ended so, and a repeat finished each. [Its reading of the tests](reviews/0.4.0-lists.md) is apart.
