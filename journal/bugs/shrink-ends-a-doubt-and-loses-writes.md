# A shrink ended its set's doubt, and a stale copy served

**Showed.** A recovery put a stale copy back in its sets, and another member was gone for good. The replica library's log then says to shrink the set to the others.
After `tenure shards N=OTHERS --force` the stale copy became the primary, and overwrote a copy that had the acknowledged writes. On a real pod of five servers, two shards of 28 lost writes.

**Found by** a review of the rule that a shrink gives up no write, in which the command was read beside the library's advice.

**Cause.** The pod keeps that rule: a shrink ends no doubt. But the command followed each shrink with an operator's word that the set was good, as it had in 0.5.0, where naming servers meant that.
So the same words meant "this member is gone" and "these members have every write". Out of doubt, a primary rightly trusts any member that has run all along.

**Fix.** The command only shrinks, and says that the doubt stays. `tenure resume SHARD --force` gives the word, as it always could.

| Option that lost | Why |
|---|---|
| A flag with which a shrink ends the doubt | `resume` is that already, and shows what the word means before it takes it |
| Refuse to shrink a set in doubt | Nothing else ends the wait for a member that is gone |
| Let the library distrust every stamp from before a loss | That overrules an operator who does know the good copies, and helps no other daemon |

**Cost.** A script that follows the page on recovery of 0.5.0 needs one more command. Without it the shard stays without a primary, and the command says why.

**Test.** `test_doctor_names_the_way_on_for_shards_that_a_restore_left_in_doubt`. The act `shrink_of_a_set_in_doubt` of [movers](../../tests/promise-check/movers/README.md) stages the loss, with `--servers 5` and `--library`.

## The API also took a shrink for a reset

`SetCandidates` with `force` and one server that was no member reset the set. A program that read the version, and then named the server that it had seen earlier, gave up writes without a word.
The simulator's oracle drew the same conclusion, so it could not object. Now only `reset` makes a reset, and the planted bug `kShrinkBecomesReset` puts the old rule back.
A shrink is also no longer answered as the repeat of a reset.

This breaks a program of 0.5.0 that forces a set to one outsider. We accept that: it gets `REFUSED`, changes nothing and needs one more field, while the other choice loses data in silence.
