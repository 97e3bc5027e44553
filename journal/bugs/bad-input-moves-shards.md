# Mistakes on the command line changed the pod

**Showed.** `tenure propose 7 ""` gave the shard to server 0. A folder as `--file` added shards without their candidates. `1=1 1=2` was accepted. [A refused `--force`](refused-shards-force-has-changed-the-sets.md) moved a shard.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only unsigned numbers were checked, and an error of reading passed for the end of the file.

**Fix.** Signed numbers are decimals too. No option but the token may be empty, since `--dir ""` chose the current context's pod, and `--address ""` a local replacement. A file must be read to its end, and a shard has one list.

**Test.** `test_a_command_that_is_refused_has_changed_nothing`.
