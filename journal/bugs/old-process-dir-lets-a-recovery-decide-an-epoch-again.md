# An old `process_dir` kept a recovery from asking

**Showed.** Lost machines were set up from system backups. Their old watermarks passed for all that they had known.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** A file of any age counted.

**Fix.** The file is ignored unless its times of change and of modification are equal, which no `tar`, `rsync -a` or `cp -a` can arrange. An image of the whole disk, or a plain `cp`, still passes. To doubt every process whose memory is empty would ask in every recovery.

**Test.** `test_one_machine_that_has_restarted_is_asked_for_whatever_its_files_say`. [A later fix](recovery-trusts-a-stale-process-dir.md) has replaced this one.

**Cost.** After a `chown` of a stopped server's folder, a recovery may ask needlessly.
