# No run of a daemon was served in one simulated seed

**Found by** `tenure sim --seeds 155 --changes`, at b2ce55e9. It had been noted against 941c1cbd, where it passes.

**Showed.** "no run of d4 is served", after six runs of that daemon and many restarts of its process.

**Cause.** That of [`races` seed 1077](old-and-new-daemon-end-each-other-after-a-reboot.md): a resumed run that had never begun had no place among watches.

**Fix.** dd5ad9ce had mended it. With only that commit's change of `daemon_stream`, b2ce55e9 passes the seed, and the two traces are the same until the last start of that process.

**Test.** `Changes.HoldUnderRandomFaults`. At dce68235, 1,500 seeds of `--changes`, 1,500 of `races` and 500 of `daemons` had no failure.

**Cost.** None.
