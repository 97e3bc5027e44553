# A mistyped lost shard replaced a real one

**Showed.** After a recovery with no log left, `shard create 2 --lost-through` replaced a shard that the pod was made with. 0.4.0 said `CONFLICT`.

**Found by** a model's attempt to break the fixes at 579a1bdc.

**Cause.** [A lost shard may take a row that was added since the loss](lost-created-shard-comes-back-as-a-plain-one.md), and with no log every row is.

**Fix.** The pod's first numbers never yield. The test is `Turnovers.GiveNoNumberThatThePodWasMadeWithToALostShard`.

**What is left.** For a number that a lost `--total` added, nothing that survives can tell a slip from the truth.
