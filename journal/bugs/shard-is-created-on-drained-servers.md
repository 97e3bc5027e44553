# A shard was created on drained servers alone

**Showed.** A new shard got a drained server as its primary, after that server's operator had been told that it could be stopped.

**Found by** a separate review, in a storage team's week.

**Cause.** A birth takes the best of its candidates, and nothing asked whether any of them serves.

**Fix.** The group refuses a first set whose servers are all drained, by the roster in its own log. `drain` asks `ok_to_stop` again once every group has that roster, so it sees any earlier birth.
A birth with no primary would not have done, since the next seal fills the vacancy. The test is `test_no_shard_is_created_on_drained_servers_alone`.
