# Any client's proposal ends a shard's wait after a loss

**Showed.** A restored set was {X}, though X had since been dropped. The pod named nobody, but a client that knew nothing of the loss proposed X, and won.

**Cause.** [The wait](bug-recovery-names-a-copy-that-needs-no-other.md) takes a proposal for the word of a data path that will compare its copies.

**Fix.** **Open.** A proposal would have to repeat `lost_through`, as a change of a set does. That needs a new field in the call and in both libraries, and has not been tried.

**Test.** `tests/defects/any-proposal-ends-the-wait-after-a-loss`, which is expected to fail.
