# A takeover never adopts less than is known to be decided

**Problem.** The memories of a pod were put back from old copies while its processes ran on. The copies formed a quorum of heirs, and a process that had
reported (3, 77) for an instance took that log over and reported (0, 0). The limits called this a case that no process can tell. That is so only if
every process restarts and every log goes back too. A separate review showed it.

**Choice.** A process keeps one watermark for each log (`pod/core/watermarks`), and `judge` calls no quorum a quorum if its newest record lies below it.
Every pre-vote, takeover, recovery, read over full disks and check of the pod map goes through `judge`, so none of them has a rule of its own.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is compared | The branch, position and checksum of the last decided record, and the settled epoch | The epoch alone misses a value decided at once, or a failover. The position alone lets a recovery write off too little, and a liveness message that carries only an epoch could not feed it |
| When it is read | Before the memories are | Afterwards, a live leader's news makes a healthy group look rolled back |
| How it spreads | In every response, and in a signal to the cell-mates and to one other server in turn | In beats or routes: those are to be redesigned, and a rollback blanks the boards |
| A process that has just started | Asks all servers and reads the logs, but only if no majority has its witnesses | To ask in every takeover adds a round trip to each failover. To rely on news alone is too late: the first seal has decided the epochs again by then |
| A member is silent | The group waits for it, and offers no recovery | It may hold all that the others forgot |
| A damaged watermark | Has a checksum that names the pod | One that is too high would stop the group, and could put a recovery's ballot out of reach |

**Wrong guesses.**

- The version of a process's own map looked like a safe watermark for the map's log. A restored pod begins with a version that its new log never decided, so only a map that a log has stamped counts.
- The epochs that a recovery writes off looked like progress. A second fork may rightly write off fewer, so they do not count.
- The state machine of the consensus unit tests lets its mark fall in a recovery, which failed eight of them. Their processes now keep no watermark, so each script still shows what it did.

**Cost.** About 25 bytes in a response, and up to 8 signals from each leading process for each beat in which it decided something. A takeover by heirs takes one more pre-vote and a round of signals,
or 250 ms if a process is dead. The first version waited only for the timeout, and decided twice when the one process that knew stalled for 200 ms. The code is about 400 lines.

**What is left** is in [the limits](limits.md#no-fix), as L11.

**Tests.** `OldCopies.*`, `tenure sim --kind rollbacks` with three planted bugs, and `tests/promises/test_old_copies.py`.

**Separate review.** Real pods, with the default durability and rollbacks.

| Tried | Showed |
|---|---|
| Old copies with their witnesses, four processes restarted, one running on | **An instance was decided twice**: (3, 2) and then (2, 1). No inquiry was held, and a process that decides nothing tells nobody |
| The same, with all five running on | Every group refused |
| Old copies, while the one process that knew was paused for 4 s | Decided twice, as L11 says. That process raised no alarm when it woke, since the new log had passed its watermark |
| Twelve power cuts of every memory under load, with one, three or all processes running on | No group asked for a recovery, and every answer read back |
| Power cuts after a recovery, a restart of the map and a restore, each followed by a change of the map | Likewise, and no change needed `--restart-map` |

The first is mended. A process that starts asks all others about the groups of its cell, and takes none over until it has news of that group or its cell-mates have answered.
That costs 250 ms only where no process knows the group and a cell-mate is down, as in a cold start. Two options were rejected.
An inquiry in every takeover without a watermark would delay rescuers and changes of the map whenever any process is dead. To wait for every server at a start delayed a cell that was cut off, which `unknown_servers.txt` showed.
In a pod of over 64 servers it asks only its cell-mates and the next 64: asking all would send a million datagrams when 501 of 1,000 restart, by count and not by measurement.
A process that starts before the pod's first tick does not ask. The first version did, which changed every seed's random choices, and `CellWithoutConnections.IsReachedThoughTheNextCannotReachItsMemoriesAndItsLeaderFlaps` then lost one read of 40. That is [a bug of its own](bugs/two-tests-hold-only-for-some-seeds.md).
It [now waits for the other cells too](bugs/old-copies-pass-before-another-cell-answers.md). Copies that have their witnesses still pass if whoever knows better is silent throughout, or if a machine is put back with its RAM and so with its leader. `OldCopiesWithWitnesses.*` and `test_one_process_exposes_copies_that_have_their_witnesses` stage the rest.
