# Blank files counted as an answer, and a replacement as an operator's word

**Showed.** In two ways, when no disk of a volume was mounted. An old file beneath one mount point was served beside two blank ones. And with three blank ones, `tenure server replace` of a home made the volume begin anew.
Either way the good files were overwritten once they came back.

**Found by** a separate review of the latest fixes.

**Cause.** After [the last fix](missing-disk-passes-for-an-empty-one.md) a primary that waited for all the homes still counted a blank one. And it took any change of the set for `tenure shards --force`.

**Fix.** One check, `sees_every_disk`, serves every wait for all the homes, and a blank file does not pass it. The operator's word is now a file, `volume-N.lost`, in the blank daemon's folder.
The set cannot carry that word, since replacements can leave the same list as `--force`.

**Test.** `test_a_volume_none_of_whose_disks_is_mounted_waits_for_them`, with an old file beneath and with a new set. The tests that give a disk up take the new step.

**Cost.** The operator's step is on each blank server, and a blank last copy needs `tenure shards --force` as well. It is also needed if a home is blank and every copy in sync crashes between a change of the set and the note of it in their files.
A reply to a fence may carry four bytes.

**Left.** If every member has restarted, a file from the time of the present set is believed beside blank ones. Only a snapshot that is put back can be such a file and be old.
To wait there would stop a volume after every power cut that costs one disk.

The fix also [stopped a volume whose takeover lost its answer](unanswered-takeover-waits-for-an-operator.md).
