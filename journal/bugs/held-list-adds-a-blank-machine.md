# A list that its leader held added a blank machine

**Found by** a model's attempt to break [the fix for late changes](late-change-of-a-set-adds-a-blank-machine.md).

**Showed.** A list waited while its group's disks stalled, and one of its servers was replaced. It then took effect.

**Cause.** A list was refused only while the new machine was awaited.

**Fix.** It gains no server that a later map than its own has given a blank machine.

**Test.** `RulingsTest.AListThatIsOlderThanABlankMachineDoesNotAddIt`.

**Cost.** None.
