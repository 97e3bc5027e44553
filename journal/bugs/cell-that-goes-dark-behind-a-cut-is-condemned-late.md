# A cell that goes dark behind a cut is condemned late

**Showed.** A cell that is cut from the next, and later loses all its processes and memories, keeps its shards for 21 timeouts.

**Found by** a model's reading of `Rescue::may_judge` at d9f2a862.

**Cause.** Its judge hears of it only through others, perhaps only through its own followers, and waits for as long as their news may take.

**Tried.** Without that rule the indirect probes decide, and the verdict comes within 6 timeouts. But where only the judge's followers hear the cell, it is then condemned again and again,
and `CutFromACell.ALeaderDoesNotBuryItAgainAndAgainWhileItsFollowersHearIt` fails. Counting the wait from the victim's last return did not help.

**Fix.** The rule had held back suspicions too, so nobody was asked to probe. Now the judge suspects after two timeouts without news, which is when followers are told of a suspicion.
It condemns once that has stood for two more, if indirect probes have lately refuted a suspicion of that process. Otherwise it waits for hearsay as before (`Rescue::gravest_finding`).

With that alone, one of 13 moments of the fault was still late. The first guess was wrong, though its change stays. A blind rescuer leaves once a second, for up to three timeouts, in case it shares the places with another. One that only listens across a cut now returns at once.
The trace then showed that news of the cell's leader came just often enough for it never to be suspected, and so never refuted. A judge without a fresh refutation now suspects after one timeout.
Where no indirect probe gets through, or hearsay never paused for a timeout, the verdict still takes 21.

**Test.** `CellBehindACut.*`, at 13 moments. Two of its cases check that the cell keeps its shards when its judge, or the leader that hears it, stands still.

**Cost.** While such a cut lasts, the cell is suspected for a round trip as often as every two timeouts, which costs a round and some probes. Where no probe gets through, a suspicion lasts until the next hearsay. If all who hear it then fall silent, it is condemned after four timeouts, where that took 21.
