# A backup called history lost that only could not be read just then

**Showed.** One entry was lost, and a later checkpoint failed to be read for three seconds. The backup left out all the sound segments in between, and
exited with 0.

**Found by** the separate reviews of 0.2.0.

**Cause.** The archive gave the end of whatever bracket it had reached as the next checkpoint, and did not say why it got no nearer. The scrub gave up
as far by the same call.

**Fix.** `Archive::checkpoints_around` says whether the checkpoints in between are lost or unavailable. The exporter passes over only what is lost.
The scrub tries again, unless the memories that failed are out of reach.

**Test.** `Holes.CheckpointsThatCannotBeReadNowAreNotCalledLost`, `Holes.AMemoryThatIsFilledGoesWithoutNoMoreThanWhatIsLost`.
