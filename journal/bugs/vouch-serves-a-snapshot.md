# The block device served a snapshot that a primary had vouched for

**Showed.** In 0.5.0 one bad disk could lose acknowledged writes that two other disks still had. A primary chose the set {B}, and its request was slow. B restarted from a snapshot of the present set, and a takeover vouched for that file.
Then the pod decided {B}, and B served its old data without waiting for any other home. A replacement or an operator that shrank the set had the same effect.

**Found by** [the model of homes, sets and tenures](../copies.md).

**Cause.** A file of the present set is the newest only together with those of all the other members. [The vouch](unanswered-takeover-waits-for-an-operator.md) was given before they had answered, and it outlasted the change that took them out.

**Fix.** The vouch is deleted. If no member has run all along, and no file has the set's version, a takeover waits for all the homes.

The model also finds it safe to vouch only for the newest member, once all have answered. That would keep a request, a state of the copy and a second read of the set, all for the case under "Cost".
The case for which the vouch was made no longer needs it: a takeover beside a blank member changes the set only after an operator's word, and that word holds for the next try.

**Cost.** Every member restarts, and the set then changes without a note in any file, as when the takeover's answer is lost. The volume now waits for a home outside the set that is away, or for an operator's word if that home is blank.

**Test.** `test_a_snapshot_of_the_last_set_is_not_served_after_a_late_change` read 1 where 2 had been acknowledged, whether B or another primary had vouched. A forced `SetCandidates` stands in for the primary's late request.
`test_a_takeover_that_loses_its_answer_beside_a_blank_disk_goes_on` used to demand the bug: that a lone file be served after such a change, though the other members had never answered. It now gives the operator's word first, as a real takeover needs.

## The model's other rules

| Rule | The block device |
|---|---|
| A copy that is being added is asked in every read | Kept it. `test_a_read_asks_a_copy_whose_addition_has_had_no_answer` now holds that |
| A set that was read is good only for a takeover with a record | Broke it. An interim primary that read a later set of the same servers noted its version under the old token. No loss is known from that, since every takeover here writes a record. It now ends its tenure: `test_an_interim_primary_notes_no_set_that_it_has_only_read` |
| A restarted member is never refilled while it is in the set | Keeps it, except where only removed servers would stay, since the pod refuses that set. The model's runs need a deposed primary that stamps and writes to the refilled member. Here it gets neither until the primary's own change is decided. That is an argument: the model does not cover this path |
