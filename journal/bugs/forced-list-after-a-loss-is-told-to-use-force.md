# A forced list after a loss was told to use `--force`

**Found by** a model's attempt to break the fixes at d86e00cd.

**Showed.** `tenure shards --force` could not give a shard in doubt a server that had once been replaced.

**Cause.** The command sent a list ahead of the set, and the group [had just begun to refuse such lists](advice-of-recover-lists-a-blank-machine-again.md).

**Fix.** For such a shard it sends only the set.

**Test.** `test_a_list_that_is_repeated_after_a_loss_names_no_blank_machine`.

**Cost.** None.
