# A late seal keeps a removed server

**How it showed.** The promise check, seed 81003. A server was given a shard at once and was then removed. A power cut spanned the value's tick, and the next two epochs still named that server.

**Cause.** A late seal passes over epochs unless one of them would keep a primary that is no candidate. Where any server will do, a removed server counted as one. The bug is older than views.

**Fix.** `Assigner::next_seal` asks the roster too. It looks at no row unless a list or a set may have dropped a primary.

**Test.** `DroppedPrimary.IsRemovedOnlyAfterItsValueDecidedAtOnceThoughThatIsSealedLate`, which failed before.
