# A power cut, and a machine that stays dead

**Problem.** A power cut takes every witness, and a disk without one might be an old copy. So heirs counted only all together. That is
safe against two old copies of five, which nobody had, and it stops for good on one machine that does not boot, which is the usual end of a
power cut. A review cut the power of 8 servers and left one off. Its groups refused with four intact disks of five, old epochs too. The only way
out was `tenure recover`, which then gave up a seal and a value decided at once that were on all four.

No check had found it, since the simulator's oracle knew the same rule: it called that group unable to resume, and was content that it refused.

| Option | Resumes by itself on | Safe against | |
|---|---|---|---|
| All heirs, as before | 5 of 5 | 2 old copies | One dead machine is an outage, and then a loss |
| Trust synced disks, as etcd does | 3 | none | Spin decides twice with one old copy (`trusted-in-vain`). Offered as `rollbacks = 0` |
| Always allow for one | 4, at once | 1 | Gives up the second for no reason when the fifth machine is merely slow to boot (`kNoWaitForAbsent`) |
| **Allow for two, and after `replace_after_ms` for one** | 5 at once, 4 after the wait | 2, then 1 | Built, with an alarm, and an operator's vouch for 3 |

The quorum is that of the restart-rollback model (Dinis et al., NDSS 2023). It replaced two rules, "a majority as themselves" and "all as
heirs", with one, of which those are the ends. [docs/protocol.md](../docs/protocol.md#after-a-power-cut) states it.

## Each condition is needed

| Without | Spin (`spec/check`) | A story in `tests/planted` | The simulator |
|---|---|---|---|
| Doubt in a takeover | Breaks agreement | yes | finds it |
| Doubt in deciding | Breaks agreement, but only with three ballots | yes | finds it |
| Doubt in confirming | Reads are not modelled | yes; it breaks only the rule | no: no wrong answer is known to follow |
| Only heirs that the takeover read | Breaks agreement, with two rollbacks in turn | yes | finds it, since its oracle too counts no heir that started after a ballot's first record |
| A vouch lapses | Breaks agreement | yes | finds it |
| The wait | Time is not modelled | yes | finds it |
| A fork needs all | Forks are not modelled | yes | finds it |
| The new rule itself (`kWaitForAllHeirs`) | | | finds it: a pod that loses a machine in a blackout must settle again |

With five members and one old copy Spin searched 6.3 million states and found four resuming safely; with two old copies it decides twice. Under the
first r, two of five are still safe (7.9 million states), and the simulator still rolls back two of five wherever the wait outlasts the run.

A vouch lives in the RAM of the processes that were told, and `tenure vouch` repeats it until the groups resume. The pod map could not hold
it, since the same cut stops the map's log, which takes the same vouch.

## What a recovery keeps

Once the rule had made forks rare, we asked again what one gives up, and found three things.

- **The newest record** was always dropped, as it might have lost. But if majorities of its members hold it under one ballot, it won. That
  happens when the disks are there and only their votes are gone, as when an operator declines to vouch.
- **Values decided at once** for the lost epochs stayed in the log, and nobody looked. We meant to carry them in the fork's checkpoint, which
  would have changed its format and grown every later one. It needs nothing: a read of a lost epoch already fetches the segment before the fork, and they are in it.
- **A second loss could decide an epoch twice.** Proposals reach 64 epochs past the last settled one, and a fork settles 68 ahead of the clock. So for
  13 s a value could be decided 132 ahead, and a second recovery wrote off only 68. Reach now counts from the clock until the first seal.

If most clocks were once ahead, no clock says how far the lost records went, and `recover` could only refuse until time caught up. It now takes the
other groups' epochs and the operator's `--after-epoch` as further signs. `tenure restore` does likewise with the backup's newest epoch.

## Wrong guesses

- **The duel.** The review saw 499 takeovers in the 20 s after a fork. We could not bring that back: eleven scenes on real processes of the reviewed
  commit gave at most three deposed leaders, and 25,000 simulated storms no duel. What we did find is a race. Every process of a
  cell stands for a group that refuses, and one whose survey ended just after the fork took over before it saw the winner's claim: 1 to 4 needless
  takeovers among 8 groups, in most of ten seeds. A process that sees a refusal end under another's ballot now rests first, and there are none. Whether
  that race is what the review saw, fed by something that we lack, is not known. The simulator could not have seen a duel there, because it waited
  for lost epochs without counting ballots. Now it counts.
- We took "decided" to mean acknowledged by a majority, and so did the simulator, which failed 7 seeds of 6,000 once forks kept the last record. In
  the one that we traced, the record had landed and the power went before any host had answered. That is decided all the same, since every takeover would find it.

## Logs that cannot be read

A recovery [once took a failed read for the end of a log](bugs/recover-drops-all-history-on-a-failed-read.md). It is now refused while a memory cannot read a part that may hold more.
`without_unreadable` gives that part up, for a disk that is past mending.
