# A process aborted when its daemon restarted during a pause

**Showed.** The process ended with "check failed: !writing()".

**Found by** a model's record of clients' calls under faults, at 4e677a79.

**Cause.** [A closed stream](old-daemons-stream-answers-other-calls.md) wrote its news to the call that had its memory, whose own first write then failed the check.

**Fix.** The same: a call owns its stream.

**Test.** `server-ended_streams`.

**Cost.** None.
