# `tenure init` deleted the folder that it refused

**Showed.** With `--out absent/../pod` it overwrote the keys of the pod there, failed, and removed everything. An empty `--out` aborted it.

**Found by** the separate reviews of 0.2.0.

**Cause.** Any failure of `stat` was taken for an absent folder, and the undoing removed all that it found.

**Fix.** `NewFolder` resolves the path, locks the folder and then requires that it is empty, for `init`, `restore` and `up` alike. The undoing removes only a pod's own files. `server add` does not write over a server of another pod.

**Test.** `test_init_never_formats_twice`.
