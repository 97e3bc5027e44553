# Seals waited for the news of a failover, and missed their epochs

**Showed.** `dense` and `production` missed up to three epochs in a run of ten seconds. 4e677a79 missed none on a quiet machine.

**Found by** timing d386668c in turn with 4e677a79.

**Cause.** Since 54c72496 a leader held a seal until a large failover had been listed, for up to five eighths of an epoch. Its eight groups' seals then took the rest, and more.

**Fix.** No seal waits for a listing. The wait is deleted, with its two unit tests.

**Test.** Only the benchmark shows it. e258ea16 and the same code without the wait took turns on a fresh virtual machine with 32 cores, with the seeds 52001 to 52003. Each figure is a run's worst, in ms.
The host withheld 23 s of CPU from the first series with the wait, and under 6 s from each of the others.

| Scenario | Settle with the wait | Without | Missed epochs with | Without | Failover at servers with | Without |
|---|---|---|---|---|---|---|
| `lone-survivor` | 130, 108, 131 | 114, 93, 132 | None | None | | |
| `production` | 220, 153, 160 | 111, 134, 99 | 2, 0, 0 | None | 106, 97, 112 | 118, 104, 99 |
| `dense` | 313, 189, 263 | 160, 176, 152 | 3, 0, 1 | None | 224, 130, 143 | 159, 180, 156 |

**Cost.** In `dense` the storage servers hear of a failover some 15 to 50 ms later. A client's table hears up to 12 ms later there.
