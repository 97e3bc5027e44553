# A change that named a map yet to come was decided

**Found by** a model's [review of 0.6.0](../reviews/0.6.0-losses.md).

**Showed.** A `Change` whose `made_on_map` lay beyond the newest map was decided. A caller that sent a large constant there had no guard, so its late try could undo a later change.

**Cause.** The pod only asked whether the subject had been changed after that version, which is never so.

**Fix.** Such a change is refused, by the process that leads the map's log and so knows the newest version. The simulator's switches of releases sent such a constant too, and now name the map that they have seen.

**Test.** `LateChanges.CannotNameAMapThatIsYetToCome`.
