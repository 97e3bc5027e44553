# A replaced namesake was given shards at each start

**Showed.** A successor of the same name was down, and the others had restarted. The old machine's process stopped 30 ms after each start, but had been seen alive by then. Its server was a primary in 77 epochs on end.

**Found by** a separate review that attacked [the fix for namesakes](replaced-machine-passes-for-a-successor-of-its-name.md).

**Cause.** Only the old process itself acted on the generation in the map.

**Fix.** Listeners get the map's generations with its addresses, and dismiss an earlier one.

**Test.** `ReplacedMachine.IsDismissedByAMapThatHasALaterGeneration`.

**Cost.** A field in an introduction.
