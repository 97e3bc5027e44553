# `tenure fault` dropped an added server from `pod.json`

**Showed.** Once, a server that had been added to a local pod was missing from its `pod.json`.

**Cause.** `tenure fault` read the pod's folders when it started, and wrote all of `pod.json` from that whenever it dealt or undid a fault. A fault that outlasted a `tenure server add` thus always dropped the newcomer.
`up` and the local `server` commands wrote in the same way, and could also put back an old token. For a deployed pod, two commands could read the file together, and the second write dropped the first one's address.

**Fix.** Every update takes a lock on the file, and reads what it writes from the disk while it holds that lock.

**Tests.** `test_a_fault_that_outlasts_other_commands_leaves_their_work_in_pod_json` and `PodJson.KeepsEveryOneOfManyUpdatesAtOnce`.
