# Pulses

A thread of real-time priority that pulses apart from the main loop is built, and **is not in the product.** [The patch](alternatives/pulse-thread.patch) applies to fd4e8882, and has the full entry.

| Scenario | Without | With |
|---|---|---|
| `survivor-short-of-memories`, worst failover in ms | 1,152 to 1,175 (e640ff7f) | 91 to 99 |
| `quick` | 42 to 43 | 46 to 50 |
| `steady`, cores | 2.15 | 2.05 |
| `thousand`, worst failover; cores | 340 to 379; 9.5 | 928 to 1,059; 16.8, with a timeout of 80 ms in place of 260 |

Those are two seeds each, of an earlier state of the patch. Half of a calm pod's CPU is still the main loops, which wake over 200 times a second.

## What keeps it out

- `Rounds.TakeFewDatagramsForEachServerInAMassFault` counts 3,620 rounds and allows 3,100. A `Starved` test counts 2,375 requests and allows 2,290. Neither is traced.
- During a long step, a pulse can carry [a daemon's former state](bugs/daemons-former-state-returns.md) under a later stamp.
- Two transcripts changed for reasons that are not traced, and simulated pulses cost no CPU. [The reading of its tests](reviews/0.4.0-redesign-tests.md) has more.
- It has had no sweep of seeds, no TSan, no promise check, and no run without the privilege.

The patch also mends something older: on full disks, an undecided record can hide the last one that was reported, so that a backup says it is not whole. That fix awaits a second reading.
