# After a loss, a dropped copy served old data and needed no change of its set

**Showed.** The set was {X} at a backup, and later {P}. The restored pod named X. A data path that ignored `lost_through` served the old copy, since it had nobody to drop.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The doubt barred only changes of a set. Any set whose servers had all been dropped needs none.

**Fix.** A loss takes the primary from every shard that has a set, and the pod gives it no other until a client [that knows of the loss](any-proposal-ends-the-wait-after-a-loss.md) proposes one, or an operator ends the doubt. A data path that compares its
copies proposes itself, and so gets the token that it needs. Nothing new is stored: the shard has been vacant since the loss. Earlier losses are not affected.
A shard whose first set was lost too cannot be helped: its log is byte for byte that of a shard which never had one.

**Test.** `Sets.AfterALossThePodNamesNoneOfASetUntilAnOperatorHasSpoken` and `test_a_backup_has_the_sets`. `tests/block/test_recovery.py` follows the way out.

**Cost.** After a loss, those shards wait for their data path or an operator. A primary that was proposed does not go home until it fails over. The block device makes a read a second for each volume that it does not lead.
