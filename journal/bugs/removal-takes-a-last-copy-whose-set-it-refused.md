# A removal took the last copy in sync, after refusing the list that said so

**Showed.** The set was {X, Y}, and X was leaving. Y's daemon restarted on an empty disk. The set {X} was refused again and again, the removal ended, and only X had the volume.

**Found by** a separate review of the clients.

**Cause.** The pod took a member that lives for a copy in sync. [The earlier fix](leaving-primary-cannot-drop-its-dead-peer.md) covered only dead ones, and a refusal left no trace.

**Fix.** A leader that refuses a primary such a list reports the shard as it does one with no other copy. So removals wait, and the list is taken when it is repeated.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LeavingPrimary.DropsItsLastPeerThoughThatLives`. Seeds 710000425 and 710001328 with `--changes` stalled while the hold was of 5 s, whatever the timeout.

**Cost.** Such a refusal holds removals up for 30 timeouts.
