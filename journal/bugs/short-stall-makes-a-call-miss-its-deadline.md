# A short stall made a call miss its deadline

**Showed.** A server stalled for 0.25 s early in a call that waited for a tick. Its caller got DEADLINE_EXCEEDED seconds later, and none of the answers that there were.

**Found by** a separate review of the core, with the promise check.

**Cause.** The caller's deadline was turned into the process's own time, which stands still in a stall. The caller's does not.

**Fix.** It stays on the monotonic clock.

**Test.** `CallersDeadline.IsKeptThoughTheProcessHasStalledMeanwhile`.

**Cost.** None.
