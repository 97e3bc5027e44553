# Slow memories made healthy leaders depose each other

**Showed.** With three to five of a cell's eight memories slow, its groups were taken over twice a second, and one answered no read.

**Found by** the separate reviews of 0.2.0.

**Cause.** A leader was judged by each group's majority, and a follower by any three memories. So a follower always outranked the leader.

**Fix.** Both are judged by each group's majority, as far as they know its members. A leader that cannot commit where another could is unfit, so that a slow follower still replaces it.
What is left, as with jitter, ends because needless takeovers [back off](overload-feeds-itself.md).

**Test.** `Duels.EndThoughSomeMemoriesAreSlow`.
