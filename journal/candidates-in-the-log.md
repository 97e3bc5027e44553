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

They are the cases of `ownership::Change`, by number. The first seven keep their bytes.

| No. | Record | Fields | Means |
|---|---|---|---|
| 0 to 4, 6 | `Seal`, early values, `Growth`, `Failovers`, `NewSet`s, `Refusals` | As before | As before |
| 5 | `OldMapRecord` | Version, extract | Formats 1 and 2 only. It is read for its version, and never written |
| 7 | `Roster` | `map_version`, `servers`, `exceptions` | Takes the place of the last roster, and so ends every retirement. About 5 bytes in a calm pod |
| 8 | `NewLists` | `ticket`, indexes, ends, servers | Operators' lists. An index may lie beyond the table: the list then waits for its shard. About 10 bytes for one list |
| 9 | `Retirement` | `servers` | These leaving servers have no last copy here. Until the next roster no set or list comes to rely on them |
| 10 | `Eviction` | `server` | The server leaves every set that has another server that stays and is not in doubt. Each such set's version rises by one |

A checkpoint gains the store and the roster. Its old fields for sets and for the extract are read, and written empty.
"This server is out of sync for all of my shards" would be an `Eviction` with a primary, and a shard's creation a `NewLists` and a `Growth` in one record.

## The changes

The map's log still puts operators' changes in order, so its stamps still stop late tries. The map keeps what processes need to find groups and to check calls:
servers, cells, addresses, standings as they are wanted, and the number of shards that has been announced. No decision reads it.

- **Drain, undrain, add.** The map changes. A leader whose process has a newer map than its log writes a `Roster`, and a `Growth` if need be, before anything else. A leader whose process has an older map
  goes by its log like any other.
- **Lists.** (1) The whole input is checked against the newest map, so a refusal changes nothing. A map is decided that only stamps the shards, and its version is the change's **ticket**.
  (2) Each group that is concerned is sent its lists, and decides them as `NewLists`. A shard takes a list only if it has no set and no list with a later ticket, so a late try undoes nothing.
  (3) A second map announces the new number of shards, and notes in `lists_decided_in` that lists were decided. New shards are thus born with their lists.
  A change that stops between these steps is `UNAVAILABLE`, may have reached some groups, and is safe to repeat.
- **Removal.** The map makes the servers leaving, and their memories move as before. Then the reconciler proposes a `Retirement` to each group, bound to the map's version. A leader decides it in order with
  `SetCandidates`, or refuses because of a last copy. If all decide it, the very next map removes the servers. Otherwise the next map changes nothing, and its roster ends the retirements.
  Between the two, a primary's list that has only retired servers is `UNAVAILABLE`. Nothing is held in RAM.
- **Replacement.** The map awaits the swap, so no set gains the server. Then each group is proposed an `Eviction`, which it decides or refuses. Once all have decided it, the map gives the new address.
- **One at a time.** While servers are joining or leaving, or a swap is awaited, another addition, removal or replacement is refused. `undrain` is the way back from a removal or a replacement, and
  removing the newcomers from an addition. A server that is down can always be removed or replaced, which is the way on when one dies in the middle.

## Losses

The checkpoint that a recovery or a restore begins with takes its roster and its number of shards from the newest map, so no removed server comes back. Servers that are leaving count as retired there, since
their `Retirement` may have been lost. If the log that is kept ends before the map `lists_decided_in`, lists may have been lost. Every shard of that group is then withheld, as one whose set is in doubt is.

## Migration

A map of format 1 or 2 may still hold lists. A leader copies its group's share into the log as `NewLists`, with that map's version as the ticket, and then writes the `Roster`. It writes nothing else before that,
and nothing at all while its old log names a newer map than its process has. Once every group has a roster of the newest map, the reconciler decides a map without the lists. Until then no list can be changed.
A restore makes the same records part of its first checkpoint.
