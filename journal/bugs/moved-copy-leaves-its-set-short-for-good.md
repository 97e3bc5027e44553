# A moved copy left its set short for good

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A set got a fourth server, and dropped a drained one that was then removed, or dropped the fourth again. `doctor` called it short, and nothing ended that.

**Cause.** [The first fix for sets that grow](wait-in-sync-passes-over-a-set-that-grew.md) raised the full size at the growth, and only the very next change could lower it.

**Fix.** The size rises only at a loss. Servers that are leaving or removed count only towards the first full size. An operator who forces the same servers brings that size back, and never a smaller one.

**Test.** `OneSet.ACopyThatHasMovedIsNotMissed` and `OneSet.AnOperatorCanTakeTheFullSizeBackToTheFirstAndNoFurther`.

**Cost.** A copy that is moved off a drained server which then stays needs that word. The pod cannot tell it from a reboot.
