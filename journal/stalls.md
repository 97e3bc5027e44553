# The stalls of the third million

*Partly superseded. The correction of processes' clocks, under "Two clocks", was replaced by [the memory hosts' clocks](clocks.md).*

Seeds 2,000,001 to 3,000,000 left 19 runs that gave no wrong answer but did not come to rest
([simulator.md](simulator.md#two-more-millions)). We replayed each at 9f3d8f0, where they all still failed. They have five
causes, all in the system and none in the checks. They are mended in b8da0bc. Any change to the protocol deals a seed anew, so a seed that
passes shows little: each cause has a script, which we saw fail before the mend.

| Seeds | What showed | Cause | Script |
|---|---|---|---|
| 2060266 and nine more | A dead memory is never replaced | It had the only sound copy of some entry, so the spare waited for it and never became whole | `DeadMemory.IsReplacedThoughItAloneHasSomeOldHistory` |
| 2125687, 2402787 | No leader, and no call for a recovery | A process remembered that a memory lacked the log, when it had only failed to answer | `Takeover.GoesOnOnceTheOnlySoundLogIsBack` |
| 2147550, 2523301, 2864839 | `tenure recover` is refused for ever | The speaker heard no other cell, because a neighbour had rescued the only one | `Recovery.IsAllowedWhereANeighbourLeadsTheOnlyOtherCell` |
| 2908315, 2942569 | Epochs settle late | Of two clocks that disagree, the one that follows stayed up to a beat further behind | `TwoClocks.ThatDisagreeSettleByTheOneThatIsBehind` |
| 2834974, 2915237 | One read is UNAVAILABLE | A read of history had timed out, and its failure was served to whoever asked in the next four beats | `AFailedReadOfHistoryIsNotHeldAgainstTheNext`, `OneLostRequestDoesNotFailAReadOfHistory` |

We had hoped that the first ten were the check asking too much of a group that had lost history. They were the worst of the
lot: one flipped bit and one dead machine left a group without a spare vote for good.

## Waiting for a memory that may have the only copy

Giving up at once would be wrong, since most memories come back. Now the wait ends when the grace time does, which is when
we have decided to do without that memory anyway.

That made an old gap matter more. In seed 217226 (at bddccd7) a leader gave some history up, the next leader knew nothing of it,
and a memory counted as whole while the missing entry lay on a disk that had come back. We had put it down to the
simulator turning the scrub off. But a real scrub reads 128 KiB in 2 s, so it can take hours to get there. Now a memory's
records go on naming what was given up as its gap, and each new leader looks for it at once. The price is that a group with lost history
copies the stretch from its first hole to its last again after each takeover, in the background.

## Remembering a dead end, or looking again

A takeover that cannot load the log must not be repeated in a loop, since each takes permissions. We used to note which
memories were in reach when it failed, and rest until that changed. It went wrong both ways:

- A memory that was attached again in the same step as the failure was noted as in reach, though it had never been read.
- When every read timed out, none was in reach, and the group said that its log was "damaged on every memory that
  answers". That is what we saw [on a congested network](real-machines.md).

Noting only those that answered would mend both, but it is one more piece of state that can outlive its reason. Instead, after
such a failure the *survey* reads the log, which takes no permission. All that is remembered is the ballot that failed. What
the status says is what the last survey saw, and a read that timed out is called that.

The old code also tried leaving out the memories whose record could not be loaded. We built that into the survey, and then could not
write a test that needed it: the one entry that an undecided record needs beyond the decided ones is in the buffers of
the others, and the record names it. So a takeover now takes it from there, and the leaving out is gone.

## Two clocks

Our guess was that a tie goes to the clock that is behind, and it does, on purpose. The bug was in how far. A process
sets its time by the other's last beat, which is up to a beat old, and then beats by that time. So it looks at the same point
of the other's period for ever, and never sees a fresher sample. A process that is following now beats an eighth of a period
sooner, which walks it up to the other's beat.

## Two excuses that were too wide

| The simulator asked for no progress if | Now only if |
|---|---|
| Any record that a takeover might adopt could not be finished, or an entry was in a buffer only (51eee3f) | The newest record on the running memories cannot be. A buffer counts where that record names its entry |
| Under a lasting cut, any member had damage anywhere in its history (bddccd7) | An entry since the last checkpoint is sound on fewer than a majority |

## With changes of the pod

`tenure sim --changes` had been run for 11,000 seeds. Of 100,000 more, at f79c0c2, 51 failed, and 2 of a million without changes. These were the
system's, and are mended in 614ba29:

| Seed | Cause | Script |
|---|---|---|
| 3057391 | A moving group stopped for good. Its leader wrote through a place that it held for a rescue, and when the rescue ended, the writes were forgotten instead of timing out | `Memories.OperationsTimeOutWhenTheirPlaceIsGivenUp` |
| 3021574 | A proposer died after its map was decided, and its warning to others was lost | `LostMap.AMapIsFoundThoughItsProposerToldNobody` |
| 3049652 | The map's log had moved to a memory that only the newest map names, and only the log had that map | `LostMap.IsReadFromItsLogEvenWithoutAQuorum` |
| 3017103 | A restart of the map forgot some candidates, and a shard stayed with one | `LostMap.ShardsLeaveCandidatesThatARestartHasForgotten` |
| 3058889 | It forgot some servers, and a process that knew of them ignored every later map | `LostMap.AProcessWithServersThatARestartHasForgottenStartsAfresh` |
| 3412775 (no changes) | A recovery left out a memory that had come back since its survey, and made it needless | `ARecoveryHearsAMemoryThatHasComeBackSinceItsSurvey` |

The warning was a message, and any message can be lost. Speakers now look at the map's 8 memories once a second instead. So the map
no longer costs nothing at rest, but 24 small reads a second for the whole pod.

The others were the simulator's own, and its checks changed in ec07ebe:

| Seed | What was wrong | Now |
|---|---|---|
| 3838652 (no changes) | Promise 2 counted only copies on memories that had acknowledged the record. It was on two of three, one of which had been caught up from a log | A copy in a member's log counts too |
| 3030644, and 22 with the same complaint | Two processes restarted the map's log at once, and the loser was blamed for a needless restart | Need is judged when the ballot begins, as it is for groups |
| 3046355 | A call named a server that a restart of the map had just forgotten, and was rightly rejected | Such a call is not made |
| 3095, 3015547 | A machine was destroyed as soon as one process had the map that removes it. Faults then erased that map, and the pod asked for the machine, as it should | The operator brings a blank one, and the pod must then finish |

## The next million

At ec07ebe, 2 of a million failed, and 5 of 100,000 with changes.

**Seed 4011255 broke a promise:** a recovery wrote off too few epochs, so some could have been decided again. One clock was 60
ticks behind, the process that recovered had followed it in a tie, and every record that could have shown the error was lost. We had met
this in seed 1,889,754 and called it an assumption that no pod could check. But a recovery hears at least as many memories as a group has
replicas, each on a machine with a clock. Hosts now tell their time, and a recovery counts from the latest
(`Recovery.WritesOffEnoughThoughItsProcessIsAloneAndBehind`). We do not go by a clock that is over a minute ahead, since that could write off
years; the recovery is refused, and names the server.

| Seed | Cause | Script |
|---|---|---|
| 4147528 | A memory that had started 8 ms before a recovery was not attached yet, and would have made it needless | `ARecoveryHearsAMemoryThatHasComeBackSinceItsSurvey` |
| 4059921 | The only record left named servers that had since been removed, and the group waited for them for ever | `NoGroupWaitsForServersThatWereRemoved` |
| 4012810 | Damaged notices were never written again, so five bits flipped in turn erased a map | `LostMap.NoticesThatAreDamagedInTurnAreWrittenAgain` |
| 4039789 and two more | The simulator's own: it had asked a process for the status just as that was removed, and never asked another | |

## And the next

At 0e2e907 (before its last rebase), which also has rare beats and servers' own watches, 5 of a million failed, and 2 of 100,000 with changes. None gave a wrong answer.

**Seeds 5463409 and 5553473** showed that our first mend was half of one. A wiped memory also waited for a dead member that might
have the only copy of an entry, and had no vote until the grace time was over. That protects nothing: the dead one stays a member. Now a
memory passes over what is out of reach at once, copies the rest, and votes. It is not *whole*, and replaces nobody, until that
member is back or has been gone for the grace time (`DeadMemory.KeepsNoOtherFromItsVoteThoughItAloneHasSomeOldHistory`).

The other five asked for what no system could do:

| Seed | What was wrong | Now |
|---|---|---|
| 5877426 and two more | A server's own watcher had to be as prompt as one that asks the leader, though its news makes two more hops. With epochs of 5 ms and hops of 0.9 ms it was late by a fraction of a millisecond | It is allowed those two hops and no more |
| 5048527 | A recovery was called needless because of a memory that its process was cut off from | Such a memory does not count, if they are a minority |
| 5021852 | A restart of the map forgot a server, its id was given out again, and the simulator brought no machine for it | It does |

At 9853ba3, 1 of a million failed, and 5 of 100,000 with changes:

| Seed | Cause | Script |
|---|---|---|
| 6017501 | Two reads of history waited for memories that had just died, and a third was not allowed. Eight are now | `Archive.ReadsOnWhileSeveralReadsWaitForAMemoryThatHasDied` |
| 6039207 | A recovery went on without a memory that had restarted, and had refused its one request | `ARecoveryDoesNotGoOnWithoutAMemoryThatOnlyMissedARequest` |
| 6039501, 6074518 | The newest map was in a checkpoint that no log had yet | `LostMap.IsReadFromACheckpointEvenWithoutAQuorum` |
| 6029000, 6064869 | The simulator crashed when it started the memory of a forgotten server | |

At f9369e4, 4 of a million failed, and none with changes:

| Seed | Cause | Script |
|---|---|---|
| 8207758 | The newest record was only on a spare. Each survey saw it and allowed a takeover, which asked only the members and failed, for ever | `ATakeoverFindsARecordThatReachedOnlyASpare` |
| 8616107, 8955061 | A proposal for a later epoch was given up late by as long as its process had been paused | `Proposal.ForALaterEpochIsGivenUpSoonAfterItsTickThoughItsProcessWasPaused` |
| 8117791 | A lasting cut began 3 ms before a change of members was posted, and left no side with majorities of both sets. No protocol that needs both can go on, so the check excuses a group that is split so within two beats of the cut | |

## The first million that passed

At 1f8fc58 none of a million failed. But we had always run a tenth as many with changes, and that is where the last two were: 1 of 100,000
there, and 3 of 350,000 more at 5963168.

| Seed | Cause | Script |
|---|---|---|
| 10017628, 11141845 | The map gave a group to its new cell as soon as its members were all there. But that change was still the newest record, so a takeover needed the old set too, and one of those was now out of reach. One more memory down, and the group stopped | `AGroupLeavesItsCellOnlyOnceARecordFollowsItsLastChangeOfMembers` |
| 11071335, 11321180 | The map was restarted without some servers, and whoever did it died. Each speaker in turn read that map from the log, stopped as it must, started again, and found the old map in the notices | `LostMap.ARestartGetsRoundThoughEveryProcessHasServersThatItHasForgotten` |

Both scripts failed before their mends. 11141845 has the same complaint as the first, and passed after its mend; we did not trace it.

At d27e915, 3 of 400,000 failed, and 1 of 150,000 with changes:

| Seed | Cause | Script |
|---|---|---|
| 13031295, 13271191, and 13351716 by its complaint | [Two pauses passed for starvation](bugs/starved-pod-stays-down.md#what-we-tried) | `Starved.TwoPausesDoNotPassForIt` |
| 13144041 | A server's watch was behind, but not by enough to ask the leaders, and a round through the exchanges took most of a 5 ms epoch | `ShortEpochs.AServersWatchThatHasFallenBehindSoonCatchesUp` |

**Seed 14030538** (ef58284, with changes) showed that the mend for moving groups was half of one. A member had lagged since before the last changes, the other two were wiped
just after the move, and its record named members in the old cell. The map now also waits for every member that answers (`AGroupDoesNotLeaveItsCellWhileAMemberLagsBehindTheMove`).

That leaves a member that was *dead* during the move, and is then the only one with any data. Its group asks for memories that it cannot reach, and can be recovered only once that
disk too is emptied. We could count members outside the cell as lost. But to a process with an old map the members of the *next* cell look the same, and it would offer to recover a healthy group.

## A call that is put off for a disk that is no longer slow

**This one was [mended later](bugs/dead-slow-disk-puts-calls-off.md).** At commit a1cd95d, seed 36309725 of `--kind clocks` fails with "p4 never answered a call made at 457.773 ms". The call was still open after 2.2 s.

A leader answers "delayed" while any memory of its cell last reported a slow sync, and each such answer renews the caller's patience, for a minute at most. In this run the syncs of two memories
took a second during the storm. One of them then died, and both still counted as slow 1.2 s after the storm. The call named a shard of a group that changed leaders and was then recovered,
and a shard of a group that had no majority. The first group kept renewing the deadline, which the call needed in order to give up on the second.
No answer was wrong, and the minute bounds the wait.

Leaving out the memories that do not answer was tried and did not suffice, since the live memory also kept reporting its old sync time. A report should expire as well, or a leader should
go only by its own group's members. That was left for want of time to test it against disks that really are slow.

## The last sweep

We meant to pass ten million seeds on one commit, and did not. Trial sweeps of about four million seeds at acae4b1 and a1cd95d had roughly one failure in 150,000 storms, and one in 400 timed runs of a shipped pod.
Those are in [bugs.md](bugs.md). Four of them mattered beyond the simulator: a watcher that was not told early of the shards that it lost, a recovery that wrote off hours of the future, and two ways for a
group to stay leaderless for good. Each had been there through sweeps of some thousands of seeds, which is all that a change usually gets. So the large sweep should have come first, and not last.

After those fixes, [8,925,000 new seeds](reports/last-seeds.txt) ran on 23 VMs of 8 cores, until the budget for machines ran out.

| Commit | Kind | Seeds | Failed |
|---|---|---|---|
| 4d47d2a | `--kind races` | 5,175,000 | 5 |
| | `--kind clocks` | 390,000 | 1 |
| | `--changes` | 260,000 | 3 |
| | The usual mix, with about 1,900 timed runs | 130,000 | 0 |
| 10436c8 | `--kind races` | 2,970,000 | 2 |

**None of the eleven is mended,** and only three were traced. Replay each at its commit, since any change shifts a run.

| Seeds | Complaint | What is known |
|---|---|---|
| 41113234, 41172961 (`--changes`) | A shard has no live primary | The check seems to look too soon. In the first, the shard had just been added to a pod that moves shards at the tick. In the second, the verdict was 2.4 ms old |
| 46206638, 46820018, 50450624, 64381598 (`races`) | The same | Not traced |
| 41066041 (`--changes`) | An old epoch reads as unavailable | The read went through a process that had started 220 ms before, after its group had moved to another cell. No log was read for it, while reads through others were answered. A stale route is the suspect |
| 40195896 (`clocks`) | The same | Not traced. It passes at 10436c8, but that run differs early on |
| 46117846, 48915309, 60411352 (`races`) | A call got no answer | Not traced. They may be [the call that is put off](#a-call-that-is-put-off-for-a-disk-that-is-no-longer-slow) |
