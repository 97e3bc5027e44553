# Two changes in C shared one id

**Showed.** A daemon changed two sets in one turn. The one that the pod refused was first answered DECIDED under its id.

**Found by** a model's test of the clients at 54c72496.

**Cause.** `tenure_change_set` returned the id of the request in which the change travelled.

**Fix.** The id is made of the request's and the shard's number, and a second change of one shard begins a new request. A request for each change would have cost a mass failover a round trip between two threads for each shard.
Each server that is called out of sync does get a request of its own, so that their order is kept.

**Test.** `test_changes_of_one_turn_have_ids_of_their_own`.

**Cost.** The C library's ids no longer rise in the order of the calls.
