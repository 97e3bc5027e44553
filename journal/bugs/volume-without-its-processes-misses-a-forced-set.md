# A volume without its processes missed a forced set

**Found by** a model's attempt to break the fix of [an operator's set](volume-ignores-an-operators-set-and-loses-a-write.md).

**Showed.** With the processes of both copies in sync dead, `tenure shards 0=0,1,2 --force` succeeded. The last primary went on acknowledging without server 2, which then served the old block and wiped the others.

**Cause.** An operator's addition ends the tenure before it is answered. A shard without a primary has none to end, though a daemon may be serving it.

**Fix.** While a shard has lost its primary, the pod refuses an operator's set that keeps some servers and adds others. It says to start a member's process and daemon, or to name only new servers.
While the primary is suspected, is dead but still in force, or has a broken stream, the leader leaves such a request unanswered and unwritten.
To name only new servers is the old word that every copy in sync is gone for good, and must stay possible. So must a change to a shard in doubt.

A check in the block device was weighed: to trust only a copy with a note of the set's last version but one. It would mend one data path, and two lost answers in a row would stop a volume.

**Test.** `test_an_operator_adds_no_copy_that_its_last_primary_cannot_hear_of`, which follows the advice, `test_an_operator_adds_no_copy_while_the_primary_cannot_hear`, and `Orphan.*`. The script expected the command to succeed, so it could no longer tell.

**Cost.** That refusal.

**Later.** The set was still written before the primary had let go, and lists were not refused. [Both have been mended](forced-set-passes-a-primary-whose-process-has-just-hung.md).
