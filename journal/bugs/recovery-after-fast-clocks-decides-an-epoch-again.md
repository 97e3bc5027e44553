# A recovery after fast clocks decided an epoch again

**Showed.** Two of three clocks were 25 s ahead. Those disks were lost in a power cut, and the clocks came back right. After `recover --confirm` an instance went from (1, 77) to (0, 0).

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** Only the processes' watermarks showed that the log had been ahead, and they were in RAM. Without a sign, the recovery trusted the clocks.

**Fix.** Whoever led the lost epochs knew of them. So each process keeps its watermarks in its `process_dir`, and a recovery asks every process. If one of the group's cell is silent, or has not seen the group decide since it lost that file, the recovery wants `--after-epoch`, and says what a false word costs. There, 0 now means that the clocks were never ahead, and lifts no other bar.

**Rejected.** To ask always, which makes the word a habit. To be content with a majority of the processes: one process alone can lead.

**What is left.** A false word. Every process that saw the clocks run ahead failed to write its file, or was a rescuer from another cell that is silent. Or the only surviving machine stopped before the group's first epoch, so that the group seems never to have run.

**Test.** `test_epochs_that_fast_clocks_had_settled_are_given_up_after_every_process_has_ended`.

**Cost.** Each process syncs a small file every 4 s, off its loop. Without the word, a recovery waits until 5 s after the processes stopped. The first version gave those epochs up instead, which its preview did not show. After the loss of whole machines it needs the flag. Two fields in `WatermarkNews`, and one in `RecoverRequest`.
