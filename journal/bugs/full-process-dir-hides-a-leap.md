# A `process_dir` that took no writes hid a leap of the clocks

**Showed.** The processes could not write their watermarks while the clocks leapt an hour. After a crash and a loss, the recovery trusted the old files, and asked for no epoch.

**Found by** a model's reading of [an earlier fix](crash-just-after-a-leap-decides-an-epoch-again.md).

**Cause.** A write that failed left the old file, which promises that nothing much later was decided.

**Fix.** A write in place that fails deletes the file, which a full disk allows. A file that cannot be written at the start is not believed. A process also ignores `SIGXFSZ` now, so a limit on the size of files fails the write and ends no program.

**What is left.** A disk that hangs, or that turns read-only and is writable again at the next start. To wait for it would break promise 4.

**Test.** `test_a_process_that_cannot_write_its_file_hides_no_leap`.

**Cost.** Such a process cannot expose old copies after a restart.

**Since then.** A recovery [no longer believes that file](recovery-trusts-a-stale-process-dir.md), so a disk that hangs or is read-only hides nothing.
