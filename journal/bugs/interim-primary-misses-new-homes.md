# An interim primary never heard of new homes

**Showed.** A shard without processes was given more homes, and stayed on one copy for good.

**Found by** a model's test of the replica library after 9247dd15.

**Cause.** An interim primary learned of changes only by the set's version, and new homes do not raise that.

**Fix.** A lookup that shows other homes ends the tenure, and the next claim has them.

**Tests.** `AnInterimPrimaryFillsHomesThatAreNamedInItsTenure`.
