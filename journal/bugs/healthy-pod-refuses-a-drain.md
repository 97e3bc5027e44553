# A healthy pod refuses a drain

**Found by** CI at cf20fb78, on a host that withheld a quarter of the CPU.

**Showed.** `tenure server drain` was refused just after the pod's start, since two memories of the pod map's log "do not answer". Both were well.
In the simulator, 10 ms of delay to the other cell was enough, and `ok-to-stop`, `replace` and `remove` were refused too.

**Cause.** There were two.

1. The map's log has no standing leader. A new one judged the change as soon as the memories of its own cell had given it a majority, and so before the relays had reached the others.
   A drain tried eight times, but between two tries the leader let go, so each try ran the same race. This is what CI met.
2. The time for judging, which is a second or five timeouts, counted from the request. It had to cover two statuses and that takeover. After it, whoever had not answered counted as down, even if it had not been asked yet, and although the failure detector held it to be up.

**Fix.** The proof is unchanged, and so is a change that has it.

- If the proof lacks a member of the map's log that works by its own cell's word, the leader keeps the log and waits for that member, for up to that time.
- The time for judging begins with the first status.
- A refusal is not final while a cell, a group, a process or a memory that seems to be up has yet to answer. The change is judged again until the failure detector misses that server, for up to 5 s with the usual timeout.
- Each of these waits ends when a quarter of the caller's time is left, so that a refusal still arrives with its reason.

| Rejected | Why |
|---|---|
| A longer time for judging | Every true refusal would take that long, and the race of each new leader would stay |
| Waiting for everyone who seems to be up before judging | A change that can do without a stalled server would wait for it |

**Tests.** `SlowAnswers.*` in `tests/sim/slow_answers_test.cc`. The first two failed before the fix.

**A sibling.** `tenure recover` refused a group whose memory had missed one answer, and so could recover some groups and leave the rest. It now repeats such a request for a fifth of its `--timeout`.
The test is `test_a_recovery_waits_for_a_memory_that_is_silent_for_a_moment`.

**Another.** `--restart-map` first waits five timeouts for news of a newer map, which took half of the command's 15 s in two tests, and would take all of it with a timeout of 3 s. The command now adds that wait to its time.
The test is `test_the_maps_log_restarts_though_the_wait_for_a_newer_map_outlasts_the_timeout`.

**A wrong guess.** The first fix took the time for judging to be a second in every pod. It is 7.5 s in the pod that CI had, so that fix could outlast the command's 15 s. `tools/stall` showed that.
