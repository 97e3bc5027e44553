# A recovery missed the epochs of a silent rescuer

**Showed.** A process of another cell led a group, whose disks were then lost. With that cell away and the clocks set back, `tenure recover` asked for nothing, and an instance got a second value.

**Found by** a model's attempt to break the fixes of 0.5.0.

**Cause.** The recovery asked every process, but missed only those of the group's own cell. It took the others' silence for "never led".

**Fix.** Every process follows every group, by the news that leaders already send round, and every process must answer and remember. Otherwise the recovery wants `--after-epoch`.
A file of watermarks now bounds all its groups by its newest mark, and each process tells its own bound.

**Rejected.** To demand only an answer of the other cells: a rescuer that has lost its file would answer, and know nothing. To keep a bound for each group: news of a far group is many seconds old in a large pod,
so every rescue would first wait for a sync.

**Also mended.** News that had lain unread in a paused process passed for fresh, and so could make slow clocks look right to `--after-epoch 0`. A process now keeps the timing that is furthest ahead.

**What was left.** The clocks went back, and the file is an old image of a disk or had hung. Or the only surviving machine stopped before the group's first epoch. [A later fix](recovery-trusts-a-stale-process-dir.md) mended both.

**Test.** `test_the_epochs_of_a_rescuer_from_another_cell_are_asked_for` and `KeptWatermarks.*`.

**Cost.** A recovery needs the flag while any process of the pod is down. The file has about 40 bytes for each group of the pod, and `WatermarkNews` has another field.
