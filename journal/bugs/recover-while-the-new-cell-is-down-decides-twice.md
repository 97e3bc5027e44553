# A recovery by an old map gave a group a second history

**Showed.** A pod grew, lost power, and its first servers came back reinstalled. `tenure recover` forked groups that had moved to the servers which were still off.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nothing vouched for the map. By the first map there was no other cell to hear from.

**Fix.** The process that takes `Recover` needs a quorum of the map's log, or a roll call in which every server remembers ([the rule](../../docs/pod-map.md#is-the-map-the-newest)). A majority of servers would not do: a lone process can move a group. Only a few that the asker itself heard until they fell silent are excused.

**Test.** `Reinstalled.*`, and `map_is_newest` in `spec/fork.pml`.

**Cost.** Where the map's log is lost and the roll call fails, a recovery now waits for `--restart-map --map-is-newest`. Each new process reads the map's log once.
