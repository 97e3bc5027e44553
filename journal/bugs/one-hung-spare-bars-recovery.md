# One hung spare barred a recovery

**Showed.** While a host that was no member hung, `tenure recover` said that the group could be recovered, and then always failed.

**Found by** the separate reviews of 0.2.0.

**Cause.** A recovery does not go without a memory that has only missed a request, and took a host that hangs for one of those.

**Fix.** A host that is stuck counts as absent. If it is a member, or [its buffers do not show that it is none](recovery-takes-a-hung-member-for-a-spare.md), it may hold more: then the recovery waits for it, or for `--without-unreadable`.

**Test.** `WithSpare.OneThatHangsBarsNoRecovery`, `WithSpare.AHostThatHangsMayBeTheLastMember`.
