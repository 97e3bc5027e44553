# A crowd of modest readers could use up an admin's reserve

**Showed.** In the code: whatever hundreds of modest connections asked for came out of the one reserve that a leader has in each epoch.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A query said only that its caller was modest.

**Fix.** It says in which role, and each role has a reserve.

**Test.** `AdmissionTest.NoCrowdOfOneRoleUsesUpTheReserveOfAnother`.
