# Old images beside an absentee pass a roll call

**Showed.** One server was away while the pod grew. The other first servers were put back from [images](old-images-of-every-server-pass-a-roll-call.md), with empty disks, and the new ones were off. It was found while that bug was mended.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The absentee had not rebooted, and so bore the roll call out. Old copies of more `memory_dir`s than `rollbacks` do the same.

**Fix, in part.** We had looked for a witness only among the servers. But no added server runs without a folder, and `tenure server add` writes that only once it has been told of the new map.
So each command that changes a pod notes the map's version in the user's home, `tenure recover` and `--restart-map` pass it on, and no roll call counts against it. Nor does one against a newer version that the process has merely heard of.
That also covers a change whose every trace was lost within a second. A quorum of the map's log still counts, so `--map-is-newest` remains the way out.

**Open** is a caller who was never told of the change, or has lost that note too. That has no fix. Take five servers, of which two stay up throughout, and two runs:

1. At noon the other three lose power, and their memories' disks. At two they are back.
2. At noon they are cut off, and images are taken. They add five servers, and a group moves there. At two they are put back from the images, without their memories' disks, and the new servers are cut off.

From noon the two hear the same silence, and at two every bit of the five, and of the caller, is the same. Run 1 is the usual recovery, and the runbook must work in it (D103). In run 2 the moved group has a majority and a process,
and must go on deciding (promise 4), so a fork decides its instances again (promise 1). Nothing that is recorded beforehand helps, since the images have all that the disks had at noon.
Run 2 could be ruled out only if no group moved while any server is silent. But the two may as well be dead, and a change finishes whoever dies (D78). The numbers are [those of the promise check](../../tests/promise-check/promises.md).

**Test.** `test_old_images_are_not_recovered_by_whoever_added_servers_since`, `ImagesBesideAnAbsentee.AreNotBelievedAgainstAnOperatorWhoKnowsOfTheChange`, and for the way out `Reinstalled.AnOperatorWhoKnowsOfAMapThatIsGoneGoesOnOnTheirWord`.

**Cost.** A small file in the home for each pod that was changed from there, a ping before each change, and a field in two requests. If a map that was decided is gone for good, a recovery waits for `--restart-map --map-is-newest`.

**Closed** [since](../operators-word.md).
