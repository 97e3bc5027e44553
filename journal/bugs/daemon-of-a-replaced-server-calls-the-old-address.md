# The daemon of a replaced server called the old address

**Showed.** After `tenure server replace --address`, that server's daemon dialed the old machine for ever.

**Found by** a model that followed the manual at 4e677a79.

**Cause.** Daemons go by `pod.json`, which the command left as it was. So did `server add`.

**Fix.** Both commands bring the `pod.json` of `--dir` up to date, and say to hand it out. A library that followed the pod's address by itself could lead the old machine's daemon, with its old data, to the new process.

**Test.** `test_pod_json_follows_a_replacement_and_an_addition`.

**Cost.** None.
