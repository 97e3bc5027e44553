# Old images beside an absentee pass a roll call

**Showed.** One server was cut off while the pod grew. The other first servers were put back from [images](bug-old-images-of-every-server-pass-a-roll-call.md), with empty disks, and the new ones were off. It was found while that bug was mended.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The absentee had run all along, and so bore the roll call out. Old copies of more `memory_dir`s than `rollbacks` do the same.

**Fix.** **Open.** Take a second run in which the others are switched off just when the images are taken, the pod never grows, and they lose their memories' disks. The absentee hears the same silence in both,
and every bit of every other machine that is on is the same. So a rule must treat both alike. But the second is the usual recovery: some servers restart without their memories, and the rest have run on.
To refuse it would ask for `--map-is-newest` in nearly every recovery of a small pod, and that word would then be given by habit, also where the roll call has good cause to fail. `tenure recover` names images before it asks.

**Test.** `tests/defects/old-images-beside-an-absentee-pass-a-roll-call`, which is expected to fail.
