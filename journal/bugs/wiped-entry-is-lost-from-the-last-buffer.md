# The last copy of an entry was overwritten after two changes of leader

**Showed.** An entry was wiped from every log, checksum and all. A memory that had been away through two changes of leader came back with it in a buffer, and that was written over.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A record in a buffer may have lost. That its ballot went further shows that it won, but a leader knew that only of the ballots that its own takeover had found.

**Fix.** While any member has yet to take a record of the leader's, each record's head says how far the earlier ballots got: the oldest 16 and the newest 16.
A record that a takeover adopts counts as won for the ballots under which it was found.

**Test.** `WipedEntryOfLongAgo.*`.

**Cost.** A field at the end of a head, of about 10 bytes for each ballot, after a takeover and while a member is away.
