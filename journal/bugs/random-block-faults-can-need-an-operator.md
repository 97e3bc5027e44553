# The block device's random faults can need an operator

**Showed.** `test_no_write_is_lost_and_no_read_is_stale` failed once at a load of about 100. A volume never came back in sync, and its primary asked for a blank home's disk.

**Cause,** as the logs show it. The test blanked one home's file. A takeover then left another home alone in the set, and that daemon was killed before its file had a note of the new set.
Such a file cannot be told from an old one, so [the block device](../../examples/block-device/copies.md#when-a-volume-waits) waits for an operator's word about the blank disk. The test gives none.
When that state was staged by hand, the word brought the volume back with its data.

**Fix.** The test was wrong, since the wait is documented. It now gives that word, but only for a file that it has erased itself, that a daemon's log has asked for, and while no file has a note of the present set.
A primary that asks in any other state still fails the test. `tests/outside/volumes.py` erases files too, and does the same. No fault, limit or check of the data changed.

**Test.** `test_a_set_that_no_file_has_noted_waits_for_word_of_a_blank_disk` stages the state.
