# On slow disks, an added copy outlasts its command

**Found by** a model's test of additions, with syncs of half a second.

**Shows.** The shard was unserved for a long time after its release, and the command failed at its timeout though the copy was added.

**Cause.** Where a record takes longer than an epoch, a seal is always due, and only each fourth record went to anything else. An addition needs three such turns. A list also takes two maps, each with a takeover of the map's log.

**Mended in part.** While an operator's change waits, each second record is its turn. On a real pod of five, with one run each, the shard was then unserved for 4.1 s in place of 6.2 s. The command took 19.9 s, where it had failed.

**Open.** The maps take most of that time, and the default `--timeout` of 15 s does not grow with the disks. With syncs of 0.7 s the command still fails. It says that the change may yet take effect.

**Test.** `AddedCopyOnSlowDisks.LeavesItsShardUnservedForOnlyAFewRecords`, and `tests/defects/added-copy-outlasts-its-command-on-slow-disks`, which is expected to fail.

**Cost.** On such disks, a group seals a third less often while an operator's change waits.
