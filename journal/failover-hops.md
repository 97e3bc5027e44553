# The waits between a verdict and a client

Single faults were traced on a busy 32-core machine, with a timestamp at each hop. The traces are not kept. Times are in ms after the fault.

## What each change did

Each row is from one or two runs of three faults, so it shows a cause, and is no measure of a gain.

| Change | Before | After |
|---|---|---|
| [A poller for each client](client-transport.md) | In `crash`, the last client had moved at up to 34 | 9 |
| The gathering goes on while signs or verdicts keep coming | One exit among 1,000 took 574 to 737 views | 250, one for each group. The pulse thread came between these runs too |
| A fan-out cache delivers as soon as every group has failed over | Each of two caches held all but the first for up to 26 | The last left both within 9 of the last view |
| A new leader holds a failover for `rerouting`, if only one epoch is due | 26 at 1,000 servers | 10 |
| The roll call after an exit is by probes, and followers are told later | 1,000 loops woke in the first 11 | Followers wake at 27 to 40. The last view came no sooner |
| Rounds after an exit are 1 ms apart | 5.2 at 1,000 servers | Not traced |
| The exit word is held and awaited at real-time priority | The last of 25 exits was seen at 8 to 9 | 5 to 10, so no gain was shown |
| A follower that is left alone probes the ring at once | Its rescues began at 33 and 22 | 26 and 17 |
| A table's helper threads stay, and take many small records too | 250 records took 9 to 16 on one thread | 5 to 20 on the busy machine, so no gain was shown there |

## Figures

A quiet VM with 32 cores (AMD EPYC), af6408b8 and the new code alternately, seeds 20301 to 20303, and 7 s a run. Both have the pulse thread.
The new code also has other work of the same hours, and [touched memory for a table's hops](telling-before-sealing.md), which was timed by itself only later.
The host withheld up to 33 s in a run of the first seed, and up to 7 s in the others. No run had a violation, a missed epoch or a needless failover.

| Worst failover | Old, by table | New | Old, by watch | New | Target |
|---|---|---|---|---|---|
| `crash` | 91/56/65 | 44/35/35 | 112/72/59 | 45/38/36 | 20 |
| `quick` | 73/42/39 | 48/35/39 | 68/49/45 | 49/35/36 | 25 |
| `majority-dies` | 69/67/71 | 69/71/66 | 68/65/69 | 68/71/66 | 62 |
| `lone-survivor` | 94/101/83 | 92/88/107 | 93/101/82 | 115/83/119 | 70 |
| `production` | 94/87/80 | 89/77/92 | 85/82/77 | 79/81/86 | 70 |
| `one-of-thousand` | 113/88/89 | 103/60/63 | 68/44/38 | 58/41/40 | 30 |

**Every target is missed.** Three scenarios gained nothing, and `lone-survivor` by watch may be worse. In `crash`, moves on time were 98.0/97.8/97.7%, against 98.5/97.7/98.0.

The merged code, 22e26c8e, then ran alone on another such VM, with seeds 20201 to 20203. [The earlier figures](redesign-figures.md) are from other machines.
No run had a violation or a needless failover, and only `thousand-watched` missed epochs (4/3/3).

| Worst failover | By table | By watch | Earlier, by watch |
|---|---|---|---|
| `crash` | 31/33/31 | 34/32/32 | 66/59/60 |
| `quick`, one victim (target 20) | 20/40/19 | 18/39/18 | |
| `stalls` | 97/98/97 | 97/98/97 | 97/97/99 |
| `pile-up` | 68/76/75 | 68/77/75 | 74/71/74 |
| `bad-links`, `half-heard` | None | None | None |
| `thousand-watched` (target 200) | 935/784/736 | 794/700/690 | 826/590/926 |

**`thousand-watched` gained nothing, and no design was tried for it alone.** At servers it took 1,045/995/1,002. In one trace the first verdict came at 246, and the last view at 326.
But news of deaths kept arriving until 561, and the bench's eight clients moved 15 times, the last at 799. The machine used 13 s of CPU in that second, with no function ahead. What takes the time after 326 is not known.

## Floors and bottlenecks

The floor here is the best single fault that we saw, on either machine. In nearly every quiet run the worst was the first, which comes 5 ms before a tick.

| Scenario | Floor | What is left | Tried |
|---|---|---|---|
| `crash` | 20 | The kills take 3 to 5, since each wakes a real-time thread. The last exit is known at about 9. A takeover of 8 groups takes 5 to 8, and views and pages 5 more | The pollers, the exit word, the roll call |
| `quick` | 25 | A takeover that begins at 9 to 12 ends after the verdict. Verdicts come up to 6 apart, so many groups write two views | The pollers, the gathering |
| `majority-dies`, `production` | 57; 71 | A victim may pulse just after the fault, which costs the whole timeout. `production` adds a sync of 3 to 5, and 180 answers from each leader | The gathering, the helper threads |
| `lone-survivor` | 57 | One thread needs about 30 for 48 takeovers, and a follower begins at 26. Its profile is flat: page faults 6, replay 5, waking hosts 3. Pages for plain watches take 7 to 12 more | The early rescue, the helper threads |
| `one-of-thousand` | 28 by watch, 37 by table | Every leader waits for 125 cells to vouch, until 15 to 25. A table then folds 250 views of 60 µs each, and waits for readers that hold a group's lock | The gathering, the bursts, the roll call |

Not built: a lone exit that casts no doubt on others, which needs a change to rule 5 of a failover; and followers that keep their cell's tables.

## Wrong guesses

- **That `crash` waited in the routing of watches, or in the hold on a seal.** The time was lost inside the client's program.
- **That a short hold would do for any failover.** After an outage it was then dated back by several epochs (`power_cut.txt`, `full_disks.txt`).
- **That starting threads for each batch would help a table.** On a busy machine the fold then took up to 40, where it had taken 16.
