# Dropping a table in a cut pod crashed the user's program

**Showed.** A C++ client moved to the larger side of a cut. The program destroyed its table, and died of a corrupted heap.

**Found by** a model's test of the clients under ThreadSanitizer, at 4e677a79.

**Cause.** `Subscription::stop` left the former streams that records waiting to be folded kept open. The handle shared the ownership of the subscription, so the caller's thread
destroyed those streams while the client's thread delivered to them.

**Fix.** Stopping and restarting close every stream, in one function. The session is the only owner, so a subscription is always destroyed on the client's thread.
The user's callbacks are handed back to the caller's thread, since what they hold may wait for the client as it is destroyed.

**Test.** `SubscriptionInHand.ClosesAFormerStreamWhoseRecordsAreStillToBeFolded`.

**Cost.** None.
