# An interim primary is slow to return

**Open.** It is probably worse since [interim primaries keep out of each other's way](cut-off-interim-primary-drops-both-good-copies.md), which stays, since that bug stopped the volume for good.

**Found by** a model's attempt to break that fix at 9d9b309d.

**Showed.** With no process on any home, the daemons restarted one by one. A write then waited 9.7 s in three runs of three, and over 5 s in one of three before that fix.

**Cause,** by reading. One that gave up on dead daemons counts as having passed the volume on, and sits out four pauses of up to 2 s.

**Left to try.** It could sit out only for a member that was silent, and not for one that refused the connection.
