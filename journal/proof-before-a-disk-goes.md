# Proof before a disk goes

**Problem.** [The one check](one-check.md) protected history with a list of dangers, `why_history_needs`, and allowed all that the list did not name. Five bugs each added a case to it.
[The sixth](bugs/drain-takes-history-of-a-full-disk.md) was a member that is up but does not vote, which fell between the case for voters and the case for the dead.
Three more functions counted votes or whole members, each for its own commands and each with its own idea of who counts.

| Option | Verdict |
|---|---|
| Add the two missing cases | It mends the two that were staged. A member has five states, so five members have 3,125, and no list can be checked against them by reading |
| Demand that one other member is whole | One more fault then loses the history, and a replacement already asked for a majority |
| Demand a majority of the status's `whole`, which is empty once any history is lost | One rotten byte would make every later drain need `--force`, and operators would learn to give it always |
| **Demand a majority of other members that are `filled`, in service and just heard** | Chosen. `src/pod/map/sparing_logs.cc` |

The proof has three parts, and a change that lacks any is refused:

1. The log has a leader, which has finished looking for old history.
2. A majority of its members stay, and each has all that the leader can find.
3. The leader has found all that is on the disk. That is so if it has missed nothing, or if it could read the disk.

It replaces `why_history_needs`, `leaves_only_partial_copies`, the count of votes for a stop, the count of whole members for a replacement, both counts for the map's log, and the rule that held a removal.
The limit on swaps that are awaited at once stays, since it is about servers that may become members later.

**Which logs.** The map does not record which cells a group has left, so every disk counts as holding a part of a group that has moved. A degraded group in another cell can therefore refuse a drain.

**Removals.** A whole cell may be removed, although no member is then in service. So a running leaver needs the proof at the removal's last step, and not at its first.
If no leaver counted, a dead server in the cell that the groups are moving to could be replaced only by force, and the move would wait for it. So leavers that the pod still keeps count for history, though never for a stop.

**What it costs.**

- `undrain` now waits until the memory is whole. It used to return once the memory voted, and the next drain of a rolling reboot would then have been refused.
- A removal waits while most members of a group are drained by force. Six seeds of the simulator showed that, and its operator now undrains one, as `tenure doctor` asks.
- A dead server cannot be replaced unforced while drains leave its groups without a majority in service. Undrain first.
