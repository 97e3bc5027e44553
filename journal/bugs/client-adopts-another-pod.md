# A client adopted another pod

**Showed.** One address in `pod.json` had gone to another pod with the same token. Clients that heard from it first worked with that pod for good.

**Found by** the separate reviews of 0.2.0.

**Cause.** The first ping chose the pod, and neither library could be told its id.

**Fix.** Both take the id, and `for_dir`, `tenure --dir` and the block device give them that of `pod.json`. `KeepAlive` pings each new connection before it calls.

**Test.** `Client.ShunsAnotherPodThatAnswersFirstIfItKnowsItsOwn`, `KeepAliveTest.ItNeverCallsForAServerOfAnotherPod` and `test_a_client_keeps_to_the_pod_that_its_file_names`.
