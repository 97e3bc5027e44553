# A restore that started late decided epochs again

**Showed.** A standby was restored and left stopped. A later restore was used, and lost. The standby then decided that pod's epochs again. Both words had been true when they were given.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** The epochs are fixed when the folders are written, and the word was asked only then.

**Fix.** A restore leaves a note, `unstarted`, in its folder. `up`, `begin` and the commands that let servers begin want `--after-epoch` again if the word is over a minute old, or if this user has since started another restore of the same pod on this machine. They refuse unless the folders are still half a year ahead of that epoch, and say to restore anew.

**Rejected.** To renumber at the start: the epochs are in every memory's files, which lie on their machines by then. To ask always: a drill would repeat a word that it gave a second before.

**What is left.** A false word, and two restores that are made and started from different machines within one minute.

**Test.** `LateStart.*`, `test_a_standby_does_not_start_once_another_restore_has_run` and `test_restored_folders_ask_again_if_another_restore_may_have_begun`.

**Cost.** Nearly every restore onto real machines takes over a minute, so its `begin` needs the flag. Folders that 0.4.0 wrote have no note.
