# Stalls with different judges raised no alert

**Found by** [a review of changed tests](../reviews/0.6.0-changed-tests.md). A new test had failed with four stalls, and had been loosened to allow 14.

**Showed.** The runbook says that `TenureNeedlessFailovers` fires after more than three stalls in an hour. In a pod of five it could take 13, and in a larger one more.

**Cause.** Each process counted only the undone verdicts that it had given itself, and the rule takes the highest count. The judge differs from one stall to the next.

**Fix.** A process counts every undone verdict that it has heard of. A sum of the judges' own counts was no cure, since one stall can have four judges.

**Tests.** `test_the_fourth_stall_of_a_process_raises_an_alert_whoever_judged_each`, and `MembershipTest.AnUndoneVerdictIsCountedThoughAnotherProcessGaveIt`.
