# `tenure down --destroy` deleted a backup that lay in the pod's folder

**Showed.** So did any other file there. And `server add` wrote over a server of another pod whose settings it could not load.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The whole directory was removed. Settings that could not be loaded were taken for absent.

**Fix.** Only a pod's own files go, as when `init` fails. The file `stand-ins` was at first left behind, and `tenure up` then refused the folder. `server add` writes only where there is no server, or one that is known to be this pod's.

**Test.** `test_destroying_a_pod_leaves_what_others_have_put_in_its_folder`, `test_a_destroyed_pod_with_stand_ins_and_tls_leaves_no_folder`, `test_a_server_that_is_added_is_not_written_over_another_pods`.
