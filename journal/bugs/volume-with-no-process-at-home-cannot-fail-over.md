# A volume waited while no copy in sync had a process on its own server

**Showed.** The processes of a volume's three homes were killed, and it went on. Then one of its daemons died, and it hung until one of those processes returned.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The pod names only a server whose own process lives, and only the present tenure changed a set.

**Fix.** While a shard has lost its primary and has no other, a member of its set may change the set through any process (`SetCandidates` with `interim`). The time without a primary is its tenure, so the pod's old rule ends it.
The block device does so once its copy has heard from no primary for a while (`interim.cc`). The takeover is the usual one: fence, then change the set by its version. Of two that try at once, one gets `CONFLICT`.
Each puts itself first, or the pod would take the second's request for a repeat of the first's. A drained server, one that awaits its swap and a shard in doubt are left out.

| Other ways | Why not |
|---|---|
| The last primary changes the set while the shard is vacant | It takes back what `DEPOSED` promises, and does not help if the primary is the one that dies |
| Servers without copies stand last in the set | The pod would count them as copies in sync, and let the last real one be removed |
| `KeepAlive` and a run's watch through another server's process | It needs signs of life for daemons apart from their processes', and an order of runs that all processes share. It would mend other data paths with no work of theirs, which this fix does not |
| The daemon proposes itself, to get a token of its own | A proposal of a dead server never wins |

The first version hung under random faults, in three runs of six. A daemon that had tried and lost left a higher fence on its own copy, which the winner could then never bring back.
Nor could a last primary that was still in charge add a copy. Both now take a new interim tenure at once.

**Test.** `tests/block/test_without_processes.py`, and `Orphan.*`.

**Cost.** One field of the API, and no change to the log. Each block daemon has a second client, with up to three connections. The loss of a daemon stops such a volume for one to three times `keepalive_ttl_ms` + `copy_timeout_ms` + 200 ms.
If the interim primary hangs, a gateway waits 5 s for it. The pod cannot check where the call comes from, so it is the daemon that checks that its machine has not been replaced.
