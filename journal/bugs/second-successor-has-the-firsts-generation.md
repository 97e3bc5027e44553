# A second successor had the first one's generation

**Showed.** Before `tenure upgrade`, a server was replaced twice at one name. The first successor came back, and ran on beside the second as one server.

**Found by** a separate review that attacked [the fix for namesakes](replaced-machine-passes-for-a-successor-of-its-name.md).

**Cause.** A generation is the version of the map in the folder, and a replacement that had nothing to note made no new version.

**Fix.** A replacement is decided at a later version than the one that it was made on.

**Test.** `LateChanges.EachReplacementTakesAVersionOfTheMapAndItsLateTryTakesNone`.

**Cost.** A repeated `tenure server replace` takes a version of the map.
