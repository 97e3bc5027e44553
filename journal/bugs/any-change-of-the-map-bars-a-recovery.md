# Any change of the pod map barred a recovery while another cell was off

**Showed.** `tenure sim --kind races` failed on seeds 731010009 and 731059850 of 6c51a194, with "group needs recovery".

**No decision was lost by the pod.** In both, the storm destroyed two of a group's three memories, so the group rightly asked for a recovery. It never got one.
Two memories of the *other* cell stayed dead, and every recovery was refused, since "the log of memory 9, 10 cannot be read now, and may hold more". The group had never been in that cell.

**Cause.** [An earlier fix](stale-spare-hides-a-former-cell.md) passes over a silent cell only if the surviving log names the present version of the map, since the group may have moved since.
But the pod had replaced the dead among the map's own memories, which is a new version too. So the very deaths that silenced the cell also raised the bar.

**Wrong guess.** The message suggested a needless recovery, or a record that a takeover had missed. The traces show neither.

**Fix.** The map says for each group in which version it last moved (`moved_in`). A group that has never moved asks no other cell, and one that has needs only a log from after that version.

**Rejected.** To have the simulator's operator add `--without-unreadable` would have passed both seeds. It would also teach real operators to give that flag when nothing is at stake.

**Cost.** A byte for each group in the map. A map of an older format, a restored one and a restarted one cannot say, and count as having moved every group.

**Test.** `OtherCellIsOff.*`, which stages it without a seed. Both failed before the fix.

**Separate review.** This was read, and not tried on real processes. The review looked for a way in which a group's memories change cells while `moved_in` stays: a move that turns back, a server that changes its cell, a restarted map, and a map of an older format. It found none.
