# Deciding before listing

## The problem

With 5 million shards, the last process of 48 took 320 to 390 ms to give a client's table a primary for every shard. Its thread was busy throughout.
One profiled fault, on a busy machine, spent it so:

| Work | CPU ms |
|---|---|
| Listing moves for plain watches, and expanding those pages | 159 |
| Applying the seals | 63 |
| Loading tables, and loading them again from new checkpoints | 37 |
| Writing those checkpoints | 29 |
| Linking moves, for look-ups of an epoch before the last | 18 |

A table that follows the records needs only the second row and part of the third. But each group did all five as soon as it could, before other groups had decided.

## What each change gains

Each row adds one change to the row above it. The figures are for seeds 30501 to 30503, on an idle VM with 32 cores, in turn, with one fault in `lone-survivor` and two in `dense`.
Times are the worst failover in ms. No run had a violation.

| | Last process, by table | By watch | `dense`, by table | At servers |
|---|---|---|---|---|
| 5452ad52 | 390/328/321 | 492/446/487 | 189/178/175 | 199/174/178 |
| Moves go from the table to the page without a list between, and pages are expanded by a loop in registers | 335/352/344 | 449/405/392 | | |
| Long listings and checkpoints wait while any group of the process is deciding | 288/270/192 | 442/340/389 | | |
| A look-up links only the moves that it must undo, and history is not recalled in the rush | **183/236/285** | **373/379/348** | **120/123/117** | **150/149/159** |
| Left out: a leader for each group | | | 134/139/139 | 134/139/128 |

A listing waits for an epoch at most, and not for a group that has had its record in flight for a timeout.

## A leader for each group

One process leads all 8 groups of a cell, so 6 threads do the work of `dense` and `flood`. [The patch](alternatives/a-leader-for-each-group.patch) turns the order of rank by the group's place, if groups are large.

| | One leader for a cell | One for each group |
|---|---|---|
| `dense`: median settle time, ms | 10.1/10.5/10.5 | 7.9/7.9/7.3 |
| Cores | 4.8/4.5/4.6 | 8.2/8.1/7.9 |
| `flood`: million values a second | 6.5/7.0/6.6 | 8.2/6.2/9.1 |
| Cores | 11.0/11.4/11.0 | 16.4/16.9/16.4 |

It takes half as much CPU again, and every death then needs a takeover. It gains about 20 ms at the servers and loses 17 at a table. One run of `flood` on the busy machine decided only 0.6 million a second with it, which was not traced.
So it was left. Letting a leader's beat be 0.6 timeouts late before its quota shrinks, in place of 0.25, gained nothing in one run.

## What is still missed

| Figure | Now | Target | Floor of this design | Bottleneck |
|---|---|---|---|---|
| Last process, by table | 183 to 285 | 120 | About 150: the timeout, 15 for the rescue, 22 to load and 60 to settle | One thread writes 100 MB of fresh memory, half of it the history of the moves |
| By watch | 348 to 379 | 120 | About 230 | Another 65 ms to list and expand 5 million moves, and 60 on the API's thread for their varints |
| `dense`, at servers | 149 to 159 | 100 | Not worked out | Each of 6 leaders loads, sweeps and lists 8 groups in turn |
| `flood` | 6.5 million | 10 | Not worked out | A leader takes some 300 ns for a value, and no part is over a seventh. The bench takes 5 cores too |

The floors add up parts that were profiled on the busy machine. Two designs are untried: keeping a mass move's old columns whole in place of its history, and pages in packed columns.

## Wrong guesses

- **That putting the listings off would cost them nothing.** The next seal then came first, so each listing had to link and undo, and stood behind first listings. By watch it took 432 and 520 ms on the busy machine until the third change.
- **That builds at idle priority leave a pod alone.** The kernel groups threads by session, and priorities count only within a group.
