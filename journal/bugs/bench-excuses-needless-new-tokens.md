# The bench excused needless new tokens

**Found by** [a model's reading of the changed tests](../reviews/0.5.0-later-changed-tests.md).

**Showed.** A shard away from home could get any number of new tokens with no fault at all, and the bench counted each as `moves_home_called_off`.

**Cause.** [The earlier fix](bench-counts-a-called-off-move-as-a-failover.md) asked only that the server keep another tenure, and for nothing that could have called a move off.

**Fix.** The home must lately have lived through the wait, and each new token needs a cause of its own: a client's value, or a recent beginning or end of a fault.
A watch does not show who leads, so any fault stands for a change of leader.

**Test.** `AwayFromHome.*`. The story of `AShardThatIsReleasedInVainHasNotFailedOver` had no cause. It now has one, and the old story must count as needless.

**Cost.** None in the pod. If a leader changes with no fault and that calls a move off, the bench counts a needless failover. The runs with 80 servers were not repeated.
