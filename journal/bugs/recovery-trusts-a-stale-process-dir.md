# A recovery trusts a stale `process_dir`

**Found by** models that read and tested the recovery's rules on clocks, before 6b0a3bfc.

**Shows.** With wrong clocks, a recovery asks for no epoch and decides one again. That takes a `process_dir` that had hung or is an old image, a survivor that stopped before the first epoch, or datagrams that were held across a restart.

**Cause.** What a process recalls from its disk, or said before it restarted, is taken for all that it has decided.

**Open.** [A patch](../alternatives/bounds-in-ram.patch) asks for an epoch unless every process has a bound in `ram_dir`, which a reboot erases. Its tests of the first two cases fail without it and pass with it.
It is not applied, since one test of `test_power_cut.py` and two of `test_beginning.py` fail with it. They probably need `--after-epoch`.

**Test.** Only in that patch.
