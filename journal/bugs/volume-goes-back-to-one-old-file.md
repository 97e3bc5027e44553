# A volume went back to one old file

**Found by** a model's test of the clients at 4e677a79. It had been [a stated limit](blank-files-count-as-an-answer.md).

**Showed.** All daemons restarted, one on a snapshot and two with their disks not mounted. The snapshot was served in silence.

**Cause.** A blank member counted as an answer, if some file was of the present set.

**Fix.** If no member has run all along, every blank member needs its disk or an operator's word. Two files that agree are no exception, since both may be snapshots.

**Test.** `test_snapshots_are_not_served_beside_a_blank_member`. The random tests give the word in that state too, for disks that they have erased.

**Cost.** A power cut that takes every copy in sync, and costs one of their disks, stops the volume until an operator says so.

**Left.** Three cases have no fix.

- If every disk that had a write is lost, so is the write. If all are put back to snapshots, files and pod are just as if it had never been made.
- If the last copy in sync is lost, the one that was dropped last has every acknowledged write, but nothing that is left proves that. The lost copy may have been read, or have had another `least_copies`.
  So the volume waits, and loses nothing: `test_the_loss_of_the_last_copy_in_sync_loses_no_acknowledged_write` follows the log's advice.
- A write whose answer is lost while another client writes gets an I/O error. To repeat it could undo an acknowledged write.
