# An old OutOfSync dropped a copy that had rejoined

**Found by** a model's test of the clients at 4e677a79.

**Showed.** The process repeated an OutOfSync that the pod refused for one shard. It took the server out of another set again, to which the daemon had added it back.

**Cause.** Only a change whose verdict was told counted as later than the OutOfSync. One that had been replaced or had lost its answer did not, nor did an operator's.

**Fix.** Whenever a set gains a server, by whatever way the process hears of it, no earlier OutOfSync applies to that set.

**Test.** `Served.AnOutOfSyncThatIsRepeatedSparesACopyThatAReplacedChangeHasAdded`.

**Cost.** None.
