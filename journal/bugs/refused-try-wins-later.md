# A refused proposal won through an earlier try

**Showed.** A first try lay in a stalled process. Its repeat was `REFUSED` as too far ahead. The epoch came near, the process woke, and the value was decided.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each try was judged anew, and nothing remembered a refusal. No server can tell a late try from a new call.

**Fix.** A refusal is a record in the group's log, and stays in its checkpoints until the epoch settles. Nothing takes a proposal that it names. Calling far epochs `UNAVAILABLE` would have been shorter, but the API promises to refuse them.

**Test.** `Refusals.AFarProposalStaysRefused…`, `Refusals.InFormat1…` and `Group.ARefusedProposalWinsNeitherInASealNorInAFailover`.

**Cost.** Format 2, and a record for each batch of refusals. A value that was refused cannot be proposed again for that instance, except with another tag. Beyond [a limit](lasting-refusals-fill-a-group.md), and in format 1, a far proposal is `UNAVAILABLE` and a near one waits for the tick. Epochs beyond the pod's century need no record.
