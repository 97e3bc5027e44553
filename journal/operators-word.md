# Asking the operator what no quorum shows

**The problem.** Two mechanisms inferred from local notes what they could not know.

- The [roll call](roll-call.md) took a pod map for the newest if every server that it named remembered no other. An old image of a disk remembers the same.
  Five fixes added inodes, a witness in RAM and a note in the user's home, and [one case was left](bugs/old-images-beside-an-absentee-pass-a-roll-call.md) in which a recovery forked a group that had moved.
- Restores were counted beside the backup and in the user's home. [A site that shared neither](bugs/sites-that-share-nothing-restore-out-of-order.md) numbered its epochs behind an earlier restore's.

Both entries show two runs that look the same to the program and need different answers. So no further note can help.

**The rule.** Without a quorum of the map's log, a recovery or a restart of the map needs `--map-is-newest SERVERS`. Every restore needs `--after-epoch`. Both mechanisms are deleted.

| Option | Why not |
|---|---|
| A flag without a number | A script would always give it. A count comes from the operator's records, and the first refusal does not say what the map has |
| Count every server that the pod ever had | That catches an addition followed by a removal, and misses a removal alone. Operators know the present number |
| Make every recovery restart the map first | It is one step more in an outage, and a restart forgets what a returning disk might have kept |
| Take the word against a newer record on a disk, or a newer version that the process has heard of | Those are knowledge. Only a restart, which reads the log for its maps first, goes past them |
| Require `--after-epoch` of every recovery too | See below |

**Recoveries after clocks that were ahead** stay as they were. A lost epoch is decided again only if most clocks of a cell were ahead, were set back, and no surviving log of any group shows it.
To require the flag would refuse every client of the first API, which has no such field. And the flag also says that the clocks are right, so giving it always would switch off the check for clocks that are behind, which is the likelier fault.

**Wrong guess.** We first also deleted the rule that a restore counts the pod's age twice. A test showed that it still passes one overlooked restore, for one line, so it stays.

**Cost.** A pod of one cell that loses most of its disks has lost its map's log too, so its recovery always needs the word. A client of the first API cannot give it, and needs an operator to restart the map first.
A false word can still have an instance decided twice, and the count does not catch an old map with as many servers.

**Tests.** `OldMapLeft.*`, `ImagesBesideAnAbsentee.*`, the planted `kAnyMapIsNewest`, `test_old_images_are_recovered_only_once_the_refusals_have_been_followed`
and `test_sites_that_share_nothing_restore_in_order_by_following_the_refusal`.

**Separate review.** On real pods, the refusals of `recover`, `doctor` and each change were followed after a loss of three disks of five, after a second loss, and in a restored pod, with the recovery and the restart of the map in both orders.
Each led to a working pod. But with the restart first, the runbook's `tenure server undrain 0 --restart-map` was silent for ten minutes: it waited for groups that waited for the same operator. The tests had hidden that with `--wait 0`.
It now ends once the map has got round, and names `tenure recover`.
