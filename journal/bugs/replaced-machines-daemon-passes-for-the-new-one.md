# A replaced machine's daemon passed for the new one

**Found by** a model's test of the commands that change servers at 9247dd15.

**Showed.** After `server replace --address` the old machine's storage daemon ran on. Peers that had its address filled it and put it in every set, so the blank new machine counted as in sync.

**Cause.** A message named only its server's id, and a replica went on for ever without its process.

**Fix.** `Serve` tells a daemon its machine's number, and `Ping` lists those of all replacements. A replica ends once its own is out of date, and refuses a greeting with an old one or none. An interim call names the machine too, which closes [the gap of a stale name](replaced-machine-claims-a-shard-under-its-old-name.md). [The design](../identity.md) has the options.

**What is left.** An interim call that names no machine, as from a daemon without the library, is judged by its address alone.

**Tests.** `ReplicaIdentity.ADaemonEndsOnceItsServerHasALaterMachine`, `test_a_replaced_machines_daemon_ends_and_is_refused_if_it_starts_again` and `test_the_daemon_of_a_replaced_machine_claims_no_shard`.
