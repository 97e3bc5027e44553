# Telling machines apart

**The problem.** Every machine that has had a server's id has the same secret. Two faults followed.

- A replaced machine passed for a successor of the same name. The map learnt of the successor only by inferring, from a blank memory, that the swap had happened, and until then only the listeners knew, in RAM.
- A clone of a leader, at another address, took its original's links and grants in turns. Reads of the cell failed though every real server was healthy, and nothing named the cause.

**The rule.** A server is the machine that the map names, and the one program that answers at its address. Both ends of every link apply it ([the fabric](../docs/fabric.md#one-machine-for-each-server)).

## Replaced machines

| Option | Verdict |
|---|---|
| A random id in the folder and in the map | A listener with an older map cannot tell a successor from a predecessor, so a version must go with it. Older folders would need a migration |
| The version of the map that names the machine | Chosen. It is ordered, and unique, since a restart of the map jumps above every lost version. It is the number that folders had already, so those of older releases keep theirs |

The number is now decided with the replacement, as its last step, once the server is out of its sets. The new process ends the wait for it by a map of its own. So a host no longer reports
when it began blank, and no status is searched for a swap. A successor that an older release never noted names itself in the same way.

A beat needed no new field, for which its slot has no room: every machine has at least the map of its folder, and none beats by a map that replaces it.

`undrain` used to call a replacement off. It cannot now, since a blank machine must come and no set may gain the server before that. Going back is another replacement.

## Clones

A clone has every file, so no stored number helps. What it lacks is the address.

| Option | Verdict |
|---|---|
| The first link keeps its place while it answers | A paused original loses to its clone, and a listener that has no link yet admits either |
| Each process calls its own address at its start | The clone passes whenever the original is down or cut off from it |
| Admit only links whose source is the server's address | Shuts out every server behind a gateway that translates addresses |
| Challenge every link through the server's address | A handshake more on each link of a failover, and a cut of messages would cut memories off |
| The source if it matches, and otherwise a call back | Chosen |

The call back asks about one link, and not about a start, because an image of a running machine has the same start.

## Wrong guesses

- That a dismissal could be reported when it is sent. The late link of a process that has just restarted is disowned too, so only one that is acknowledged counts.
- That a disowned link is always a clone's. It may be a replaced machine's, at a listener whose map lags. A test found that, by the exit status.
- That the later of two machines with one IP address should stay, since it has served in the other's place by then. In a run on a bridge that dismissed the original, and kept the clone with its old data. Either may have missed writes, so the earlier stays.

## Cost

A frame more on each link, in the listener's direction, which nothing waits for. After a restart, or from behind a gateway, a link waits for one more handshake, or 100 ms if the call back is cut.
Memory hosts now look up every server's name, and dial the processes' ports. These were not timed.
`src` grew by about 600 lines: the inference went, but clones had no check at all.

## Separate review

It ran five servers on a bridge under load, two of them with packets that left from a second address. In 122 faults (restarts in bursts, pauses, one-way cuts, a closed process port and a throttled link) no right machine was dismissed,
and no answer contradicted another. A clone that started again and again during half of them was dismissed 838 times. Of two machines with one IP address the clone went, in 6 runs of 6.
Ten restarts and takeovers, in three alternating runs against 0.3.0, gave medians of 37-86 ms against 53-81, and 34-60 against 51-67. The machine was crowded, so that rules out a wait of 100 ms but not one of a few.

The documents' own steps did dismiss a right machine, in two ways. Both are mended.

- **An edited address.** For a server that was replaced in place, the directory carried the address from the sender's `pod.toml`. While an edit of that went round, the next drain raised the map's version, and the server looked moved.
  A memory host could also have kept the old address until the map changed. The directory now has only the map's addresses.
- **The playbook again.** The first `server.toml` names no `map`, so its copy over a successor made that machine 0. A `map` beside the file now counts without being named. A folder from `restore` or `add` still overwrites the `map` itself, and the deployment guide says so.

A clone that its own memory host dismissed was also named by its original's address, and `tenure keepalive` advised a token where none would help. `undrain` waited for a machine that had just been dismissed, if the status still showed it as up. All three are mended.

## What is left

Three are known issues, with scripts in `tests/defects`. None was seen to lose data or to answer wrongly.

| Script | Why it is not mended |
|---|---|
| `earlier-folder-dismisses-a-successor` | Both folders have a `map`. The newest would have to win under another name, and be told from what another pod left there |
| `edited-address-is-down-until-peers-restart` | Addresses would have to be reloaded. To admit the new one unasked would admit clones |

Two are no bugs.

- **A clone's memory host at another address runs on.** Peers call only the server's address, so it has no vote. The documents say so, and `doctor` says to stop all daemons of that machine.
- **`doctor` exits with 0 while a clone calls.** The status says whether the pod is impaired, and a dismissed clone impairs nothing. `doctor` names it for a day, also under `dismissed` in its JSON. Nobody learns when a clone has been stopped for good, so a failure would outlast its remedy by that day.

## The rules in 0.4.0

A machine's *number* is one more than the version of the `map` in its folder, or 0. `tenure server replace` decides the new number in the pod map, and every lower one is refused on links, in signals and on boards.

A listener calls back if a link comes from another IP address than the server's, or from a new start of its process. A link from another address is admitted only once the process has owned it,
so a server behind a gateway needs its process's port to be reachable from every memory host. Any other waits 100 ms at most, as does one whose server's name cannot be looked up.

A memory host has no map. So introductions to it carry a *directory* (`src/fabric/directory.h`) of the servers that were added, replaced or removed, and it keeps the newest in RAM. An old map alone is no bar.
