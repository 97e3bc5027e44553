# One rule for leading

## The problem

Nine mechanisms decided who leads: a succession order with turns, three grades of fitness, holdups by group, a grace with three waits, probation, the ring's rescue, the patrol, the call for help,
and a rule for groups that are led unseen. Each had been right for one fault. Four of them competed for a cell's one spare place. A separate review proposed one rule in their place.

## The rule

A process campaigns once the group has been overdue for the time of its rank. [docs/failover.md](../docs/failover.md#who-leads) states it. `Turn` keeps it on the board, and `Rescue` carries the ranks on round the ring.

| Went | What does its work |
|---|---|
| Fitness, holdups | One bit for each group: its leader has decided nothing for 100 ms, though it tried. Followers no longer guess how they would fare. They find out in a pre-vote |
| Grace | One margin for each group |
| Probation | The pre-vote's estimate covers slow disks. A newcomer still waits 8 timeouts before it relieves a rescuer |
| Ring rescue, patrol, call for help | One walk round the ring, which counts the ranks ahead. One message fewer |

It is less than a clean sweep. A process that cannot read the board still goes by the routes, since it has nothing else. One bit of fitness stays: whether a process reaches a majority at all.

## Options

| Option | Why not |
|---|---|
| Overdue means that the settled epoch lags, as first agreed | An epoch also lags where clocks are wrong or a pod waits for its daemons, and no other leader would do better. With long epochs it shows a fault late. The leader knows exactly when it is waiting for memories |
| A growing step as the only brake, as the review had it | Where nobody can commit, the group would go round for ever. The tests demand that ballots stop, and on disks of 500 ms that none begins. So a challenger's pre-vote must promise a takeover, reckoned as 16 round trips with a sync each, in less time than has been lost |
| The cell's leader is whoever has the highest ballot, as before | With holdups gone, a group that keeps trying on full disks would drag the healthy ones back and forth. Whoever leads most groups only gains by taking more |

Those were rejected by reasoning from the old tests, and not built.

## Wrong guesses

- **A visitor can take its rank on the board.** It came after six members, and its visit of three timeouts ended first. Two `Patrol.*` tests showed it. It has waited already, so it now ranks first.
- **Every newcomer should wait before it relieves anybody.** In a rolling restart the newcomer ranks first, and the drained leader then kept its groups for 480 ms. Only a rescuer needs that protection.
- **From outside, a count of progress in the cell's row is evidence enough.** Calm rows are seldom renewed, so a cell in a crash loop was rescued after 17 timeouts, and an old proof on real processes failed once in two runs.
  A route that names no live leader, or one that has restarted, now counts at once. That takes 5 timeouts (`CrashLoop.*`).
- **The first in rank may always judge.** One that is cut from a whole cell, memories and all, condemned it anew each time that hearsay had revived it (`pileups` seed 1035, `CutFromACell.*`).
  It now doubts its probes once the accused has outlived them. Its first verdict is still wrong, and moves shards once.

## What it gains and costs

It gains no time: it is a simplification. With it, and the old board and gossip, the simulator passed 3,000 mixed seeds, 150 `pileups`, 60 `lasting`, 600 with changes and 60 `shipped` of 48 servers,
with no needless failover. The worst failover was 87 ms, and the worst settle time 107.

A leader that loses only one group's majority is now replaced 100 ms after its next record, where it was 25 ms. After full disks are cleared, a follower may find the room before the leader does, and take over.
