# A recovery trusted a stale `process_dir`, and old news

**Showed.** After clocks that had been ahead, `tenure recover` asked for no epoch and gave up too few, so one could be decided again. That took a `process_dir` that had hung, was read-only or was an old image,
a survivor that had stopped before the first epoch, or datagrams that were held across a restart.

**Found by** a model's reading of the earlier fixes, at 6b0a3bfc.

**Cause.** Three things passed for proof of how far a server had decided: a file on its disk, the lack of any sign that the group had run, and three datagrams in a row. Each can be old.

**Fix.** A recovery asks unless every process knows its reach. That lies in a mapped file in `ram_dir`, where a write can neither wait nor fail, and which ends with the machine.
After a reboot, a process asks a leader, and knows its reach once that leader has decided twice more. `tenure up` gives the processes of a new pod theirs, since they have decided nothing, but not those of a restored one.
A server that was removed after the last surviving record counts as silent, unless a process that led the group after the removal still runs.
At first it always counted so. The old proof of [stale-member-bars-recovery-after-a-move](stale-member-bars-recovery-after-a-move.md) showed that this asked needlessly.

**Rejected.** To ask always, or after any restart of a process. Either is safe, but makes the word a habit, and stops scripts where the pod can know.

**What failed.** The fix first stayed out, since three older tests recovered without an epoch: one after a power cut that took every disk, and two in a deployed pod whose groups had never decided.
In each, no process can tell its case from one in which other machines decided epochs that are ahead. So the tests were wrong. They now assert the refusal, and follow its advice.

**Test.** `test_a_removed_server_is_asked_for_unless_a_later_leader_answers`, `test_a_process_dir_that_missed_a_leap_answers_for_no_clock`, `test_a_survivor_that_stopped_before_the_first_epoch_answers_for_no_clock` and `KeptWatermarks.NorDoesNewsThatWasHeldAcrossARestart`.

**Cost.** A recovery needs `--after-epoch` after any machine has restarted since the loss, and for a deployed group that never decided. Each process takes 128 KiB in `ram_dir`, and sends one request for each group after its start.
No leader waits for its disk after a leap any more.
