# A stopped pod opened in no release with another protocol

**Showed.** As soon as the protocol rose to 9, every pod of `tests/stored` logged `awaiting_release` for good. A pod of 0.5.0 could have been opened only by way of 0.6.0.

**Found by** `tests/stored`.

**Cause.** A process runs only in a generation that the pod has decided, and a stopped pod decides nothing. Nobody had met that, since 0.6.0 takes files that name no protocol for its own.

**Fix.** An operator's word begins the next generation, as it does when a pod is taken back. `tenure-server --upgrade` gives the word, and so does `tenure up` for a local pod in which nothing runs.
For a pod whose map is older than format 5, the start itself is the word, since stopping and starting is the only upgrade that those releases have.

To upgrade whenever no old process answers would need no word. But a power cut between an installation and its switch would then convert a pod that has no backup, and so would a cut that isolates one restarted cell.

The first form of this fix had [a bug of its own](restart-upgrades-a-running-pod-from-before-0.6.0.md).

**Tests.** `tests/upgrade/test_stopped.py`, and `tests/stored`, which now has pods of 0.6.0.
