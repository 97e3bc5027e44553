# A disk of another pod overwrote every copy

**Found by** two models' tests of the replica library and the clients at 9247dd15.

**Showed.** After a power cut one daemon started on a disk from another pod. That pod's value was served, and overwrote both sound disks. If its tokens were ahead, it stopped the shard with no word in any log.

**Cause.** A stamp named no pod, so tokens of two pods were compared.

**Fix.** A stamp marks the first pod of its lineage, and so does each message. A replica with another pod's stamp ends, and until it can know that, its peers refuse it. [The design](../identity.md) has the options.

**What is left.** Two pods that were restored from one lineage have the same mark, and a stamp of 0.6.0 has none.

**Tests.** `ReplicaIdentity.ADiskOfAnotherPodEndsTheReplica`, `ReplicaIdentity.MessagesOfAnotherPodOrAnOldMachineAreRefused` and `test_a_daemon_on_another_pods_disk_ends_and_overwrites_nothing`.
