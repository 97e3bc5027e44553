# The wait for an absent member ended early after a second power cut

**Showed.** A process had begun that wait once. After another power cut it trusted the heirs at once, even hours later, and even if they were old copies that lacked reported decisions.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Only a newer record told one outage from the next, and old copies have none. Since waits outlast campaigns, any process that had once stood for the group kept its count.

**Fix.** It is another outage also when every heir that was seen before has a new incarnation. One heir that keeps restarting does not begin the wait again.

**Test.** `PowerCut.ASecondOneBeginsTheWaitAgain`, `PowerCut.AWaitThatWasLeftLongAgoTrustsNoOldCopies`.

**Cost.** Power cuts that follow each other within one wait hold the group up until they stop, or until a vouch.
