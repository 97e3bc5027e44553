# A late try of a change undid a later one

**Showed.** A process stalled with a change in hand. The library repeated it elsewhere, and the caller made the next. The process woke and decided the first again.

**Found by** the separate reviews of 0.2.0.

**Cause.** A change named no map, so a late try could not be told from a new call.

**Fix.** The map has [stamps](../../docs/pod-map.md#late-tries), and a try whose subject has been changed since it was made does nothing. The libraries name the map that they saw. For other clients the process notes its own as the call arrives, or, just after a stall, the one from before it: the call may have lain unread.
An id for each call would have needed every client's help, and would not have stopped a try that was never repeated. One version for the whole map would have failed changes that have nothing to do with each other.

**Test.** `LateChanges.*`, `ChangesTest.StampsTellWhatHasChangedAndWhoseMapItIs`.

**Cost.** A ping before each change, and about 150 bytes in the map of format 2. Of two changes of one subject at once, one may be `UNAVAILABLE`. A client that names no map relies on its cancellation for a try that is held up on its way,
and for about a second on the pod's clocks.
