# A process that had lost its list of runs released for its daemon

**Found by** a model's test of the core at 6fba9d4d.

**Showed.** In a pod without `keepalive`, a process restarted with an empty `ram_dir`. An operator added a copy, and the daemon, which had yet to reconnect, acknowledged writes without it.

**Cause.** The process knew of no run, and so answered that nobody was serving.

**Fix, test and cost.** [A process never answers for its daemon](added-copy-passes-an-unfenced-predecessor.md).
