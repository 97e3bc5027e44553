# Two scenarios assumed a quick machine

**Showed.** On two starved cores `in-sync` failed 6 runs of 10, with no violation: "the primaries could not change their candidates". `memories` failed once, with a group that had rightly stopped.

**Found by** the separate reviews of 0.2.0.

**Cause.** The bench made one primary's call after another, each of up to a second. And `memories` took a third memory's data on time, though the first was not yet refilled.

**Fix.** The primaries call side by side. A fault with `after_repairs` is put off until every memory is whole, and the run fails if it never strikes. No limit was changed.

**Test.** `test_a_fault_that_waits_for_repairs_takes_no_second_copy`. `in-sync` on two cores beside twelve busy loops failed 1 run of 4 before, and none of 4 after.

**Later.** `memories` failed once more, at 170 ms for a memory operation: a repair had not ended 10 s after the last epoch, when the bench gives up. A refill then copied a log's tail one entry at a time, which has been mended since.
But that is not all. With four such pods and 16 busy loops on two busy cores, 2 runs of 10 failed before that mend and 2 of 10 after it, all at one time, when the slowest operations took over 8 s. So the test still needs a machine that is not starved so badly. Its limit is unchanged.

**For 0.6.0.** All three parts of `bench-scenarios` had failed on a machine whose host withheld a fifth to a half of the CPU, and we had no log of that run. We ran them side by side beside busy loops, without the pod of 104 servers.
On two cores none of 48 cases failed. On one core 3 of 72 did, none with a violation. Each of the three asserts, in effect, that something ends in time:

| Test | What was late |
|---|---|
| `power-cut` needs the last epoch not to be left out | The bench itself. It starts 24 programs one after another, and an epoch counts only a second after the last. So the restart has 1.5 s |
| `in-sync` needs every set to be changed | The bench gives each call 1 s, and stops asking as soon as the last epoch has settled. Memory operations took up to 1.4 s |
| `processes` needs a stale write to be refused | The hold caught a write, but lasts 900 ms, and its failover took 1.5 s. So no write was refused |

No limit was changed, so these still need a machine that is not starved so badly. One cause was the bench's own, and is mended: a change of a set whose answer was lost
gets `CONFLICT` when the next primary repeats it, now that only the same tenure counts as a repeat. The bench would have asked for ever. In 36 starved runs, 19 calls came back from a deposed primary with the set already changed.
