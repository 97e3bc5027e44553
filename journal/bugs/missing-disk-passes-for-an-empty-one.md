# A disk that was not there passed for an empty one

**Showed.** In two ways. All three daemons started before their disks were mounted: the volume read as zeros, and each good file was refilled with them as it came back.
And after a restore the last copy in sync, which the restored set lacked, was not mounted yet: a dropped copy was served, and written over it.

**Found by** a separate review of the latest fixes.

**Cause.** [Three](empty-copy-wipes-the-good-ones.md) [earlier](unmounted-last-copy-loses-its-writes.md) [fixes](blank-last-copy-is-believed-after-a-recovery.md) each distrusted a blank file in one place. Elsewhere it still counted as a copy with no writes.

**Fix.** A blank file shows nothing, and only the pod or an operator can say that its disk is not needed. Blank homes begin a volume only if it has never had a set, or if the set is forced while the primary waits.
A primary that has seen a blank home does not repeat `lost_through`, so the pod refuses its set until an operator has ended the doubt. And a file that is more than a write ahead of the volume is not refilled. The API is as it was.

**Test.** `test_a_volume_none_of_whose_disks_is_mounted_waits_for_them`, `test_copies_in_doubt_wait_for_a_blank_home_that_the_set_lacks` and `test_a_file_with_writes_that_the_volume_lacks_is_not_refilled`.
`test_a_gateway_gives_an_error_if_every_copy_has_lost_its_writes` has gained the operator's step.

**Cost.** `tenure shards --force` is needed once all of a volume's disks are lost, or any one of them together with the pod's records. A file whose writes were given up must be moved away by hand. A new volume makes one more sync.

**Left.** If the pod has lost even the volume's first set, and all its disks are missing too, nothing tells it from a new volume. It begins empty, and files that come back are spared only while they have more writes.
To wait there would stop every new volume in a pod that has ever had a loss.
The operator's word [has since changed](blank-files-count-as-an-answer.md).
