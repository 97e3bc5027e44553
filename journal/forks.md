# Forks in a volume's history

**The problem.** The block device promises to keep a file that has acknowledged writes which the volume has gone on without. It told such a file by comparing counts of writes, and [that failed](bugs/given-up-writes-are-overwritten.md) in 0.5.0 and again in 0.6.0.

| Option | Verdict |
|---|---|
| Compare with the count at which the present tenure began | It was built. The next tenure forgets the fork |
| Record the count at which every tenure began | A sector holds few, and ordinary failovers use them up. It cannot tell a write that a reset gave up from one that was never acknowledged |
| Spare every file whose last write the volume lacks | Most failovers under load would cost a whole new file |
| Let the daemon watch the pod's events for resets | An interim primary gets none, and after a recovery the chosen copy need not be the primary's |
| **The library marks the job with which a shard goes on from a copy that may lack writes, and the label lists those places** | Chosen |

A copy that has run all along in a set that is neither new nor in doubt has every acknowledged write. So only three things fork a history: a restart of all members, a reset, and a recovery. The fence tells a copy of the last two.

A fork is the label's token and last write, and the token under which the volume went on. It leaves behind every later write of an earlier token. A file whose own token is below the fork's is excused: an ordinary takeover had replaced it, so its extra write was never acknowledged.
Fills carry the list to the other copies. When its 12 places are full the oldest two are joined, which can only spare more.

A former home has no fill that would bring it the list. The library could carry it only by giving the primary's store a new kind of job, which existing stores would not know. So the daemon asks the primary itself, on a thread that does nothing else.

**What is left.** Forks from before this release are not in any label. For those the old comparison of counts stays, with its limits.

**Cost.** A label has 456 bytes in place of 72, in the same sector. A deletion costs one connection and one read.
