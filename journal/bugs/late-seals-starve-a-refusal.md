# Late seals starved a refusal

**Showed.** On a crowded machine, a proposal for a far epoch was `UNAVAILABLE` after 2.6 s in place of `REFUSED`. Its group's leader had just died, but the next led within 0.2 s.

**Found by** [the promise check](../reviews/0.3.0-promise-check.md), once. The logs do not show which records were written. The simulator gives the same answer after the same time, with that death, syncs of 150 ms and clients that change sets.

**Cause.** A refusal needs a record. Where records take about an epoch a seal is always due, and only every fourth record was free. Refusals came last for it, after housekeeping, failovers and sets. A stream of sets kept them out for ever.

**Fix.** When a seal has ended and the next is due already, refusals get one record.

**Test.** `LateSeal.LeavesARefusalItsTurnBesideAStreamOfSets`.

**Cost.** While a group's seals are late and refusals wait, each seal comes one record later. One that is on time does not.
