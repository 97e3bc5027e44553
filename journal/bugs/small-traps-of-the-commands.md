# Small traps of the commands

**Found by** models that followed the manual of 0.4.0.

| Trap | Now | Test |
|---|---|---|
| A refusal has the exit code of a dead pod, and `--json` prints nothing if no server answers | With `--json`, standard error ends with the failed call's gRPC code. The exit code and the empty standard output stay, since scripts go by both | `test_a_script_can_tell_a_silent_pod_from_a_refusal` |
| `tenure shards 1=1 1=2` is taken | It was refused already | |
| Beyond 128 servers, `doctor` always tried the same sample of paths | Each run draws another. One run can still miss a bad pair: all pairs of 1,000 servers take two million handshakes, which would themselves disturb the pod | `PathSurvey.TriesEveryPairOfALargePodSoonerOrLater` |
| The banner and `restore` count other shards than `status` | `restore` was mended already. The banner gives no count, since a true one needs every group's leader | `test_the_check_of_a_backup_counts_created_shards`, `tests/promises/test_glance.py` |

**Cost.** None.
