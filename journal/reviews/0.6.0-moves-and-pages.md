# A check of kept pages, catching up and moving copies

This check is independent of the code that it judges. It ran real local pods of 5 to 13 servers on a busy machine, and judged the record of what clients and storage daemons sent and got.
The programs were those of main from 33332ec1 to d5c76b33, and working builds of the removals and of new ids. Each kind of run was repeated on d5c76b33. Later commits were not run, among them f105d914, which changes the rule about blank disks once more. Its scripts are not in the repository.

## The promises

| Promise | From | Outcome |
|---|---|---|
| A token is given once, rises, and goes to the server that its epoch names | The API | Held |
| A version names one set and never falls in a tenure. `DECIDED` brings the set that was asked for | Shards, the API | Held |
| A daemon that is slow, or whose process is, ends up with the pod's tokens, sets, homes and `born` | The API | Held, in C and in Python |
| Reads and writes are linearizable, and no acknowledged write is lost | The guide | Held on main, but for the reset in finding 3. **Broken** with new ids: finding 4 |
| Every member has every acknowledged write, also after it has caught up | Shards, the replica library | Held |
| No shard has fewer copies because of a removal or a rebalance | The pod map, shards | Held. Counted only in the runs without faults |
| Those keep shards spread over zones, heed weights, and give no server more than `max_fills` | Shards | Held, likewise |
| A removed server leaves the sets and the homes, also of shards that are added later | The pod map | Held, but for finding 3 |
| A shard waits only where the library cannot tell which copy is good | The replica library | **Broken:** finding 1, since mended |
| After a recovery the library goes on from the newest copy | The guide | **Broken:** finding 2, since mended, and finding 3, which is open |
| A forced replacement gives up only what that server alone has | The command | Held on main. **Broken** with new ids: finding 4 |

## How much

| Runs | The record | Changes | Faults |
|---|---|---|---|
| 4 of daemons without data, on 600 or 12,000 shards | 1.36 million events and 80,000 changes of sets. The beliefs were compared with `ListShards` 48 times, and 55,000 gains with their epochs | 5,300 commands for homes, 1,800 proposals, 560 shards made anew, 390 shrinks or resets, 230 drains | 293 pauses or kills of a daemon or a process |
| 3 of [the key-value store](../../examples/kv/README.md), with 3 or 4 copies | 240,000 calls | | 270 times the primary's messages to some members were lost or delayed, and it then died or lost the shard, often twice in a row. In 37 its disk was blank |
| 7 of the store under an operator | 460,000 calls | 37 removals, 14 more that were to be called off, 35 rebalances, and 14 replacements, 6 of them with new ids | 320 kills, pauses, cuts and spells of loss, and 55 blank disks |
| 19 of the store, with a recovery during or after such a change | 128,000 calls | | Three memories of five were wiped. In 12 runs that brought old sets back |

Staged runs added restarts while only leaving servers were in a set, zones and weights, and new homes during a rebalance.
The store's record was checked by [`linearizability.py`](../../tests/kv/linearizability.py). A quarter of its calls wrote a key only once, and all keys were read at the end. The members' databases were also read directly, and a quarter of the shards were left idle.

## Findings

1. **New homes passed for lost disks.** All daemons restart with their disks, two servers never return, and the operator removes those. Each shard that had both then served nothing, 5 of 64, since its two new homes were blank.
   A random run met it too. It is mended by 0d9be3ba, and the staged run now passes.
2. **An idle shard stayed in doubt** after a recovery, if its last primary was drained or leaving. Only that server proposed a primary, and always itself. Other members would have looked after ten minutes, or a client's call.
   A removal waited meanwhile, and advised a reset. It is mended by the same commit, and the staged run now passes.
3. **A recovery can bring back a set whose servers have all been removed.** The shard then gets no primary, so nobody compares its copies. The only way on is a reset, and nothing says to which server.
   The pod had also picked fresh homes for such shards, and a reset to the first of those emptied 3 of 4. 7d1f3df9 stops that picking, and was not run here. The wait is [a known issue](../../README.md#known-issues).
4. **With new ids, a forced replacement erased copies that had every acknowledged write.** A set had shrunk to one server, which then died for good. The pod reset the set to the blank successor, and the library filled the other two homes from that: 37 of 37 keys were lost.
   [The check of homes](0.6.0-homes.md) had found the same. On main the shard waits, and the log names the newest copy. The work on new ids was not merged.
5. **With new ids, the example's running daemons never fill a successor,** since they lack its address. Its README asks for a restart only after an addition.

One random run also stopped six shards as the reference says it will. Most daemons had restarted, so some sets had one member, and that member's disk was wiped seconds later. The resets that the log advised lost nothing.

## Runs that failed through the check's own fault

- Two took a rightful refusal for a removal that never ends: one while another server was drained, and one whose cell had become too small.
- One expected a forced removal to have replaced all homes by its end, though `max_fills` paces that.
- One read its keys back under the pod's grown number of shards, and so in the wrong shards.
- Two recoveries lacked the `--after-epoch` that the pod rightly asked for.
- One of 24,000 shards ended after three good rounds, when a read of an old epoch was `RESOURCE_EXHAUSTED`. Two staged runs ended on an error or a time limit of the script, after they had shown their result.

## Seen and not explained

- A second after a successful `--restart-map`, `tenure doctor` once still said that the map's log had lost too many votes.
- The runs with recoveries ended with about 100 copies on servers that were no longer homes. The library may take ten minutes to erase one, and no run waited so long.

## Not checked

Fills in several pieces, and so the block device. Restores from backups, power cuts of memories, old snapshots of disks, `sets = false`, TLS, upgrades, pods of more than 13 servers at a time, and a replacement at another address or with `--keeps-data`.
No counter showed how often pages were joined or members caught up, so the runs only set the scenes for those. No bug was planted to test the comparison of beliefs.
