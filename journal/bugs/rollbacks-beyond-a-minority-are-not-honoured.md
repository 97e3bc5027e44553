# A pod accepted more rollbacks than it could allow for

**Showed.** With 3 replicas and `rollbacks = 2`, two old copies resumed at once and decided an instance again.

**Found by** the separate reviews of 0.2.0.

**Cause.** All members together are a quorum, which is right only while a minority is rolled back. Nothing checked the setting.

**Fix.** It is refused, in a plan, on the command line and in an edited `pod.toml`. A backup's copy cannot be edited, and at first that barred its restore; it is now lowered as it is read.

**Test.** `ConfigTest.AMistakeInAPlanIsNamedWithItsLine`, `ConfigTest.ABackupWithMoreRollbacksThanCanBeHonouredIsStillRead` and `ConfigTest.ThePaceMayBeEditedButNotTheShape`.

**Cost.** A pod that has such a setting must lower it before it upgrades.
