# A healthy pod refuses a drain

**Found by** CI at cf20fb78, on a host that withheld a quarter of the CPU.

**Showed.** `tenure server drain` was refused just after the pod's start, since two memories of the pod map's log "do not answer". Both were well.
In the simulator, 10 ms of delay to the other cell was enough, and `ok-to-stop`, `replace` and `remove` were refused too.

**Cause.** There were two.

1. The map's log has no standing leader. A new one judged the change as soon as the memories of its own cell had given it a majority, and so before the relays had reached the others.
   A drain tried again after 125 ms, but by then the leader had let go, so each try lost the same race.
2. One second, counted from the request, had to cover two statuses and that takeover. After it, whoever had not answered counted as down, even if it had not been asked yet, and although the failure detector held it to be up.

**Fix.** The proof is unchanged, and so is a change that has it.

- If the proof lacks a member of the map's log that works by its own cell's word, the leader keeps the log and waits for that member, for up to a second.
- The second for judging begins with the first status.
- A refusal is not final while a cell, a group, a process or a memory that seems to be up has yet to answer. The change is judged again until the failure detector misses that server, or until the caller has just enough time left to be told.
  With the usual timeout that is about 6 s at most.

| Rejected | Why |
|---|---|
| A longer time for judging | Every true refusal would take that long, and the race of each new leader would stay |
| Waiting for everyone who seems to be up before judging | A change that can do without a stalled server would wait for it |

**Tests.** `SlowAnswers.*` in `tests/sim/slow_answers_test.cc`. Four of them failed before, one with the words that CI had seen.
