# A check of upgrades, the block device and the packet scheduler

This check is independent of the code that it judges. It ran real pods of 5 to 16 servers on a busy machine, and judged the record of what clients sent and got.
It found no lost write, no instance that was decided twice and no wrong read. Of its six findings, the first is open, and the last is open in part.

The programs were those of main from a8a354db to c6da519f, and working builds of the switch, of taking a pod back and of the scheduler. Later commits were not run. Its scripts are not in the repository.

## The promises

| Promise | From | Outcome |
|---|---|---|
| Across a switch an instance has one value, a refused proposal never wins, and a watch has no gap or repeat | The API, the protocol | Held |
| Storage daemons keep running, and their reads and writes stay linearizable | Maintenance | Held |
| No shard moves in a switch without faults | Maintenance | Held |
| A server or a cell that misses the switch, or sleeps through two, joins by itself | Maintenance | Held |
| The command is safe to kill, to repeat and to run twice at once | Maintenance | Held |
| A pod can go back unless the format has risen | Maintenance | **Broken:** findings 3 and 4, since mended |
| The manual's steps work, and a refusal names a next step that does | Maintenance | **Broken:** findings 5 and 6 |
| A backup from before or after a switch can be restored, and a pod can be recovered after one | Recovery | Held, without load |
| A volume loses no acknowledged write, and no read is stale or goes back | The block device | Held |
| Every member's file has exactly the acknowledged writes | The block device | Held |
| A write that was held up never replaces a later one. After a preempt, the new writer's writes succeed | Its page on writers | Held |
| A volume waits for an operator only if a disk may be lost | Its page on copies | **Broken:** finding 2, since mended |
| A server that is no longer a home deletes its file | Its page on copies | Not shown: see the end |
| A process that is cut from only the board, or from only messages, keeps its shards | Failover | Held |
| A dead server loses its shards while its groups have majorities | Failover | Held with up to 20% loss, within 0.9 s |
| A process that others can hear is only suspected | Failover | **Broken:** finding 1, which is open |

## How much

| Runs | The record | Faults |
|---|---|---|
| 3 of switches, with the key-value store, rival proposals and two watches | 84,199 writes, 91,520 reads, 26,975 decided proposals. 270,025 instances were read back | 87 switches. 81 of them met one of: kills and pauses of processes and hosts, a restart of all processes or all hosts, a power cut, a cut, a process that sleeps through two switches, a killed or a second command, a drain, a backup |
| 2 of taking a pod back, under the same load | 11,660 writes, 12,697 reads, 40,396 instances | 7 times, from a release that dies, hangs or works |
| 4 of the block device, with up to 8 requests in flight for each volume, and readers at two gateways | 832,440 writes, 274,372 reads. All members' files were compared 153 times | 114 kills and 109 pauses of a daemon, 36 kills of all, 60 pauses of a gateway, 34 cuts, 28 blank and 31 old disks, 98 changes of homes, 4 removals, 25 switches, 895 hand-overs and 350 preempts |
| 16 servers in network namespaces, with the default timeout | Every shard's primary, read about 20 times a second. No other load | About 110 cases: deaths, cuts in one or both directions, blocked ports, 1 to 60% loss, and outages of up to 8 s |

About 20 more cases of the upgrade were staged one by one, most of them without load.

The first run of the block device stopped at finding 2. The four in the table therefore did what a daemon's log advised, and reset a set 27 times. In the two runs after the mend, each reset followed a blank disk and a kill of all daemons, as the documents say.

## What broke

1. **A leader that is cut from a healthy cell may condemn all of it. Open.** In a pod of two cells, drop all packets between the leader of one and the eight servers of the other.
   In some tries that leader gives its verdict on them after 150 to 285 ms, with `reason=unreachable`, and undoes it within 300 ms. By then they have lost their shards in its groups.
   With the scheduler that happened in 4 of 29 cuts, and to a single server in one more. Without it, it happened in 3 of 20, so the scheduler is not the cause. The README's known issue names only pods of over eight cells. No answer was wrong.
2. **A new home stopped a volume for good. Mended** in d5c76b33 and f105d914. All daemons restarted with intact disks, and a server that stayed away was removed. Its volumes' new homes were blank, and passed for lost disks. The same script passes on c6da519f.
3. **There was no way back from a release that dies at its start. Mended** in 70d8c416. Going back was a switch, which only that release could decide. `--take-back` now does it.
4. **The steps for taking a pod back failed if the release hangs. Mended** in 9a28c7f3. When all processes restarted together, 9 of 10 ran the kept program of the bad release again. The new order of restarts worked 3 times of 3.
5. **The manual's loop for a fleet stopped at its first pod. Mended** in 70d8c416. It ran `tenure doctor`, which exits with 1 until the memory hosts have restarted. Before a switch, doctor also advised restarting both daemons, which without the package took the whole pod down. The new loop was only read.
6. **Some messages mislead.** When a cell lost power before the decision, the command said that the change was decided. And the notice of a switch used up `--for`, so that live servers were reported as late. 70d8c416 changes both, and those cases were not repeated. These remain, as far as its changes show:
   - With a cell down, the check takes 45 s and says only "no answer came in time".
   - Doctor says "the process is down. Start it" of a process that runs, and waits for its release.
   - An upgrade ends an operator's own announced restart, however much of it is left.
   - On a local pod that has switched, the old `tenure server add` starts old programs and waits, with the server joining.

## Seen and not explained

- At the end of one run, four files lay on servers that were not their volumes' homes, and in another a `volume-6.new` was left. The runs ended some seconds after their last faults, so those may only have been late.
- With 40% loss, a dead leader's shards had moved after 3 s in one try of three. In the others, no read of all shards was answered for 12 s.
- On the build before the scheduler, a read went unanswered for 3 s between two cuts, and two processes gave a verdict of silence. A stall of the machine is likely, but was not shown.

In six cases three servers of one cell died and kept their shards. In the four where it was noted, a group had only two of its five memories left.

## Not covered

- Releases that really differ: the later ones are the same code with higher numbers. Real packages and systemd were imitated with links and restarts.
- A switch that is asked for during a removal, a replacement or a recovery. Only a drain and a backup ran during one, and the others came before or after.
- Power cuts killed the programs and took their files in RAM, but dropped no unsynced write.
- For the block device: `least_copies = 1`, two lost disks at once, killed gateways, cuts between its daemons, full disks, recoveries, and volumes of over 16 MiB.
- For the scheduler: more than two cells, delay, capped links, the counts of packets, and storage daemons.
