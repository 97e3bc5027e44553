# `tenure fault undo` started a stale standby

**Showed.** `tenure up` refused a restored local pod that another restore had overtaken. `tenure fault undo` started it, and it decided epochs again.

**Found by** a model's attempt to break the fixes at 579a1bdc.

**Cause.** Only `up` and `begin` asked `allow_start`.

**Fix.** `fault` asks too. The test is `test_a_standby_does_not_start_once_another_restore_has_run`. It cost nothing.
