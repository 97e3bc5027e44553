# An unanswered takeover beside a blank disk waited for an operator

**Showed.** All daemons of a volume restarted, one on a new disk. The takeover's `SetCandidates` was decided, but its answer was lost. The volume then waited for an operator, beside two whole copies.

**Found by** a separate review of [the fix that caused it](blank-files-count-as-an-answer.md).

**Cause.** The primary's own change made the good files older than the set, and an old file is not believed beside a blank one.

**Fix.** A primary first vouches for each restarted copy whose file is of the present set, and the copy remembers that until it is written or stops. While it stays a member, nothing is acknowledged without it,
so its file is as good as it was, however the set changes. The primary reads the set again after the fence. Otherwise one that had been paused could vouch for a file that is only as old as its own reading.

The copy does not simply cease to say `restarted`: that also means that its version proves equal bytes, which a torn write belies.

**Test.** `test_a_takeover_that_loses_its_answer_beside_a_blank_disk_goes_on`. `test_an_old_file_is_not_served_though_the_set_changes` holds the other side.

**Cost.** A new kind of request between daemons. A takeover that finds such a copy makes one more read of the pod, and one more round of the copies.

**Undone in 0.6.0,** since the vouch [lost acknowledged writes](vouch-serves-a-snapshot.md).

**Left.** If the set changes while no primary has seen those files, as when a home is replaced with every daemon down, nothing tells them from old ones. The blank home then needs the operator's word, as it must.
