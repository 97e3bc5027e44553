# Nothing reported a `process_dir` that could not be written

**Found by** a model's test of 0880c872.

**Showed.** No process could keep its map or its watermarks, yet `doctor` found nothing and no alert fired.

**Cause.** A failed write was only logged.

**Fix.** The last failure reaches `Ping` and the metric `tenure_process_dir_failing`. `doctor` names it, and `TenureProcessDirFailing` fires.

**Test.** `test_a_process_dir_that_cannot_be_written_raises_its_alert_until_it_can`.
