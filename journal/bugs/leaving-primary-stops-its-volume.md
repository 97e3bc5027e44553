# A removal could stop a volume for good

**Showed.** The set was {X, Y}, X was leaving, and Y died. X could not drop Y, and the block device refills a third copy only after that. Nothing but giving up X's writes would have helped.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** [A set must keep a server that stays](removal-takes-the-last-copy-in-sync.md), and a removal could not be called off.

**Fix.** To undrain a server that is leaving calls its removal off. `server remove` and `server list` say so while it waits.

**Test.** `LastCopies.ARemovalThatWaitsCanBeCalledOffAndBegunAgain`.

**Cost.** The volume still waited until Y was back, or an operator acted. That [has been mended](leaving-primary-cannot-drop-its-dead-peer.md) since.
