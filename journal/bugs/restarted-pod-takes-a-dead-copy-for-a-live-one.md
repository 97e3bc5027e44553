# A restarted pod takes a dead copy for a live one

**Showed.** A set was {3, 4}, and server 4 had been off for seconds. `tenure server replace 3` was refused. Made while the processes restarted, it was decided: server 3 was wiped, and the shard had no primary.

**Found by** a separate review of the core.

**Cause.** A leader counted every server that it had not found dead as a copy. A new process has found none dead, and a change that waits is judged as soon as all groups are led.

**Fix.** A copy counts only if its server is surely alive. One that is unknown or suspected is not. Nor, for two timeouts, is one that has shown only its first sign, which may be an old beat on a board.
The change waits for news, and is refused if none comes. A removal's last step goes by the same report.

The other guards were read for the same mistake. They count a memory only once it has answered, and a vote or a history only once it has been read.

**Test.** `RestartedPod.*`, `LastCopiesTest.ACopyThatIsDoubtfulDoesNotCountYet`, `MembershipTest.AFirstSignProvesNoLifeUntilANewerComesOrNobodyObjects`.

**Cost.** Just after a restart or a death, a removal or a replacement may wait about two timeouts more. A group's status has one more trailing field.
