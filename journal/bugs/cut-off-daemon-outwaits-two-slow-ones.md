# A daemon that is cut off outwaits two slow ones

**Found by** the runs that tested [the fix of rival interim primaries](cut-off-interim-primary-drops-both-good-copies.md).

**Shows.** A volume's homes have no processes, and one daemon is cut off from the other two. If those fail in their turns, it makes itself the only copy, and writes wait until the cut is mended. No write is lost.
That happened while all daemons were stopped for four fifths of the time. With links that take 0.7 s to connect it happened in 2 of 3 runs, and in 1 of 2 before that fix.

**Cause.** The pod says nothing of daemons without a process, so only time tells a cut from two deaths. And reads must go on while one copy lives.

**Open.** A longer wait only moves the limit. Untried: let a daemon see in the pod that others have claimed the shard since it passed, which shows that they live. That would not cover two that are stopped throughout.

**Test.** `tests/defects/cut-off-daemon-outwaits-two-slow-ones`, which is expected to fail.
