# A run that had hung ended the healthy one

**Showed.** A storage daemon hung and was replaced. Its process restarted, or 16 more runs came. It woke, was taken for the newest, and the healthy run was told to stop.

**Found by** the separate reviews of 0.2.0.

**Cause.** The process remembered 16 lives, in its own memory, and a life carries no order. A watch that was then refused had already ended the present run.

**Fix.** One list serves both calls. It holds 32,768 lives, and is kept in `ram_dir`, which lasts as long as the machine that the runs are on. A number for the run to repeat was rejected, since clients would have to opt in.
If the list is lost, watches that resume are put in order by their epochs. A watch that is refused ends nothing.

**Test.** `DaemonRuns.*` and `test_an_old_run_stays_old_when_its_process_has_restarted`. The simulator catches `ForgetRuns`.

**Cost.** A file of up to 360 KB in RAM.
