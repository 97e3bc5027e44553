# An announced restart moved shards that clients had placed

**Found by** a model that put 4e677a79 into production by its documents.

**Showed.** After the restart a proposed value had tag 0, and the shard then went home.

**Cause.** A view gave a shard that it kept a new value with tag 0. A hop also cleared the mark of a client's value that has no tag.

**Fix.** Views of rule 2 keep the value. The next seal marks a client's value again if a hop has only renewed it, which also mends a hand-over that was called off.

**Test.** `OneSet.AnAnnouncedRestartLeavesAClientsValueTheClients`. `Views.Rule1NeverChanges` holds old views to their results.

**Cost.** A second rule for views. The promise check took the tag's loss for proof of a new tenure, and now looks for the tenure itself there.
