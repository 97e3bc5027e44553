# One restart upgraded a running pod that had begun before 0.6.0

**Showed.** A pod of 0.5.0 ran on 0.6.0, and its map had not changed since. With the next release's programs in place, the restart of one process took the whole pod to format 6, with no check and no backup.

**Found by** a model's attempt to break the fixes at ba378c33.

**Cause.** A map older than format 5 was taken to mean that the pod had been stopped for an upgrade. Nothing on disk says that 0.6.0 has run a pod, unless it has decided a map.

**Fix.** The process first tries the gRPC port of every server of its cell. A process that runs takes that connection, and one that waits for its release does not.

**What is left.** Without the package's kept program, such a pod is still upgraded if every process of a cell restarts on the new release, or if the one that does is cut off. Nothing is lost but the way back.

**Test.** `test_an_old_pod_is_not_upgraded_by_a_restart_while_another_process_runs`.
