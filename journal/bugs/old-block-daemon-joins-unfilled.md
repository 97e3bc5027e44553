# An old block daemon on the new library joins a set with no data

**Found by** a model's attempt to break [the forks](../forks.md), before their release.

**Showed.** A `block-daemon` of 0.6.0 restarted on the installed new library, so it spoke the new messages. A rebuilt primary filled it with nothing, and it served old bytes.

**Cause.** Each piece of a fill begins with the label, which had grown. Only the library's version kept two releases' daemons apart, and that says nothing of the daemon's own bytes.

**Fix.** Each message between daemons names the block device's own protocol. One with another is ignored, with a line for the log.

**Test.** `test_a_daemon_of_another_version_is_ignored` in `tests/block/test_limits.py`.
