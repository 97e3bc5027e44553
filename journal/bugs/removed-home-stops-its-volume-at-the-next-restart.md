# A removed home stopped its volume when the other daemons restarted

**Showed.** A volume was in sync on 0, 1 and 2, and server 2 was removed while its daemon ran on. Daemons 0 and 1 restarted, and the volume hung beside three whole copies.

**Found by** a separate review of the clients.

**Cause.** A takeover keeps only the members that have run all along. The pod takes no set of only removed servers, and each try asked for the same.

**Fix.** After a refusal the primary asks which homes the pod bars. If it would keep no other, it refills the other members first.

**Test.** `test_a_volume_goes_on_without_a_home_that_was_removed`.

**Cost.** In that case nothing is served until the copies have been compared.
