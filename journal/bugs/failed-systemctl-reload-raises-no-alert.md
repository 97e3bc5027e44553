# A failed `systemctl reload` raised no alert

**Found** by a review of 0880c872.

**Problem.** After a reload that failed, `TenureReloadFailed` stayed silent and `doctor` was content, though the process could no longer start.

**Cause.** The unit ran `--check` first, and sent no signal if that failed. The signal alone would not have sufficed: it read only the keys, and `--check` also reads `pod.toml`.

**Fix.** The unit sends the signal first. The process takes sound keys, and then runs all of `--check` itself. A mistake in `pod.toml` thus raises the alert, but does not keep a token from being retired.

**Test.** `test_a_failed_systemctl_reload_raises_its_alert_whichever_file_is_unsound`.
