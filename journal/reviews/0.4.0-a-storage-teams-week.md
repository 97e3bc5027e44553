# A storage team's week

A separate review ran 7354ccb0 by the user documents and `--help` alone.

**Verdict: a storage team could now adopt it for a pilot.** The three jobs that stopped 0.3.0 work: creating and deleting shards, losing a feed, and rebooting safely.
The review saw no wrong answer about a shard, and no confirmed change was lost. Before production, the first two open bugs should be mended, since each defeats a guard that operators will trust.

## What was run

The pods had 8 to 16 servers and 2,000 shards, on loopback addresses. The main three came from `init` or `restore --out`, with TLS and disk durability.
The machine had a load of about 180 on 32 cores, so the timeout was 1 s. `replace_after_ms` was 4 s, so that a reboot of 6 s outlasted it.

| Job | What happened |
|---|---|
| Plan 7, 7 and 2 | It worked at the first try. Four mistaken plans were refused with the cause. One with two zones was told to add a server, and that sufficed |
| Kill each feed in turn, with its memories, witnesses and leaders, while shards are created and deleted | All 16 groups went on. All 1,319 recorded commands got a verdict, the slowest in 0.7 s. Each of 212 races of three had one winner. Repeats gave the same shard, or `DELETED`. In the end 96 kept shards were there, and 79 deleted ones were not |
| Three operators roll through different servers of 8 | One drain was refused, rightly. Seven servers rebooted, and every group had its old memories. Each of 266 races meanwhile had one winner |
| Drain while a server or a feed is down | Refused where a group or the map's log would have stopped, with the servers to bring back |
| Restart all 32 daemons, half of them 3 s late | All 2,000 shards had their old primaries afterwards |
| Weights | Servers of weight 3 held 500 shards, and the others 167 |
| Add two servers, replace a dead tie-breaker, remove a tie-breaker and another | All worked. The removal of the last tie-breakers was refused |
| Open a pod of 6c51a194 with a drained server, and restore its backup | Shards, zones, weights and drains worked on the pod, and the restored one created a shard |
| Back up and restore, with zones, weights, and created and deleted shards | All came back. `resume` was refused, as below. The map's log began with a majority in one zone: `doctor` warned, and it had moved 40 s later |
| Some thirty slips, such as empty variables and times without units | Each refusal named its cause |

It did not run fio or any storage daemon, so `--wait-in-sync` never saw a copy catch up. Nor did it try systemd, the libraries, metrics, or any figure of speed or scale.

## Bugs

| Bug | State |
|---|---|
| After a restore, `tenure resume` needed `--force` in any pod that had a created shard, though no set had ever changed. It took a shard's first set for proof that storage drops copies | Mended: a set that `is_new` no longer counts. Its test failed before |
| `doctor`'s table of zones counted only the shards that the map announces | Mended. Its test failed before |
| A mistyped `server zone` takes the third zone away without `--force`, and `doctor` then says "All is well" | `relabelling-takes-the-third-zone-away` |
| Two operators who begin the recipe at the same server can stop both copies of a shard, with every exit code 0 | `one-undrain-ends-two-drains` |
| A shard that is created on drained servers alone gets one as its primary | `shard-is-created-on-drained-servers` |
| One request id with another number makes a second shard | `request-id-creates-a-second-shard` |

## What else is in the way

- **Provisioning must place copies itself.** `shard create` takes three candidates on one feed without a word. `doctor` then says that this feed's loss would stop "nothing", and its loss left that shard without a primary. Only `ok-to-stop` with the zone's servers tells.
- **The recipe ends at the first refusal,** and a refusal has the exit code of a dead pod. So has `shard show` of no shard. When no server answers, `--json` prints nothing.
- **A server that shares a rack number with its cell's tie-breaker held no group,** in both such cells. The guide now says to number them apart.
- **Storage that keeps no sets** must put a replaced server back into created shards' sets by hand, or `undrain --wait-in-sync` never ends. The guide now says so.
- Each `undrain` and `restart end` took 3.5 s, even with nothing to do, and each refused drain 5 s.
- The banner of a command, and `restore`, count the announced shards, while `status` counts those that exist.
