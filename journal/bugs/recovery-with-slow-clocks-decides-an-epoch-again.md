# A recovery with slow clocks decided an epoch again

**Showed.** Two of three machines were lost while the third was off. All started with a time that was 30 s behind, and after `recover --after-epoch 0` an instance had a second value.

**Found by** a model's attempt to break the recovery of 0.5.0.

**Cause.** 0 was taken as a word for the clocks, past and present. An operator knows that they were never ahead, but hardly sees that they are all a little behind now.

**Fix.** A process notes by its monotonic clock when it last saw each group decide, and tells whoever asks. 0 counts only if the pod's time has kept pace with that. Otherwise the recovery wants the highest epoch that any client has seen, which needs no clock.

**Rejected.** To count the process's own wall clock. It passes the script, which skews only the memories, but on a real machine the two are one clock. To drop the word 0 altogether, though the usual loss leaves a process that can check it.

**What is left.** A false epoch.

**Test.** `test_clocks_that_nobody_has_timed_are_not_taken_for_right`.

**Cost.** After a restart of the whole cell with a process missing, a recovery needs a real epoch. One field in `WatermarkNews`, and one in `RecoverCall`.
