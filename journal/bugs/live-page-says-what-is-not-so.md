# The live page said what is not so

**Found by** a model's test of the page in Chromium at 4e677a79.

| Showed | Cause | Fix |
|---|---|---|
| A created shard's number gave another shard's history | The field dropped what lay beyond the map's total | It takes any input, and says when no shard has it |
| "Every group is settling", while `tenure status` counted half | The page had a rule of its own | The server sets `Group.settling` by the commands' rule, in `src/server/diagnosis` |
| No shard lacked a primary while no leader answered for 625 | It summed only what leaders told | It names the rest |
| Hundreds of shards "failed over" in an announced restart | A new token on the same server counted | `shards_failed_over` counts moves from one server to another |
| Neither a restart nor a drain showed, nor a memory that hangs | It did not read those fields | It does |
| Created and deleted shards were not counted, and a deleted one had a red "no primary" | It used the map's total | It sums the groups' counts, and asks `/api/candidates` about a shard with no primary |
| A replaced token gave "No server answers", and one that was once refused stayed so | It heeded 401 only before the first status | It asks for a token if all servers that answer refuse its own, and goes on trying |
| A token in curly quotes gave "Connecting…" for good | The browser would not send it, and only 401 was shown | Such a token is refused, and every other error shows |
| Nine deaths were cut short, and stayed red | | They are named, with their return |
| A process that had just started dated old exits at its start | It stamps an exit when it finds it | A death older than the process has the time of its last sign |

**Test.** `web-true_to_the_pod`, in Chromium on real pods. It stages the second row by a recovery, and not by slow disks, and the ninth with one death.

**Cost.** One field of the status and one HTTP path. `Group.shards` is no longer 0 while a group has no leader.
