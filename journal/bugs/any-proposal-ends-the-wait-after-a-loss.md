# Any client's proposal ends a shard's wait after a loss

**Showed.** A restored set was {X}, though X had since been dropped. The pod named nobody, but a client that knew nothing of the loss proposed X, and won. It was written down in a review of the promises and their checks.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** [The wait](recovery-names-a-copy-that-needs-no-other.md) takes a proposal for the word of a data path that will compare its copies.

**Fix.** A proposal for a shard that waits counts only if it repeats that loss's `lost_through`, as a change of a set does. The leader leaves any other out of seals, failovers and records of early values.
It is not `REFUSED`, since an operator may end the wait before the tick, and another try may then win. It hears the decision, like one for a dead server.

**Test.** `Withheld.*`, `test_a_backup_has_the_sets`, and for the libraries `GoingOn.AHedgedProposalRepeatsItsLosses` and `test_a_hedged_proposal_repeats_its_losses`.

**Cost.** A new field in `ProposeRequest`, and a trailing one between processes. A client that was written for 0.2.0 cannot end the wait: an operator must, with `tenure propose --lost-through` or `tenure shards --force`.
