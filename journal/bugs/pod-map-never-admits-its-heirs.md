# The pod map never admitted its heirs

**Showed.** The promise check found it, and so did a separate review of the operator's tools. Each server had been replaced since the map's first checkpoint, and then the power was cut.
The map's log stayed at "0 of 5 memories voting", and with two memories down the pod could not be changed.

**Cause.** The records of such members name a gap, so a new leader admits nobody at its first look. The scrub then passed over the gaps, the heirs counted as filled, and the leader let go before its second look.

**Fix.** The map's leader stays until each member is named by its present incarnation.

**Cost.** It leads for a beat longer.

**Test.** `Waits.NoneIsLeftAfterAPowerCutThoughTheMapsMemoriesWereFilledFromACheckpoint`.
