# A seal names a server that its leader has never heard of

**Problem.** After a pod had been down, one cell's memories and one process returned. To that process the servers of other cells were doubtful until it could judge them, and a seal may name a doubtful server.
So 168 of 800 shards went to servers that had been dead for seconds. A separate review found it.

**Options.** To hold the seal until every server is judged would cost epochs, since that takes a timeout or more. To call such a server dead would take its shards at every start of a process.

**Fix.** Such a server keeps what it holds, and gains nothing, by placement or by a proposal. A shard with no other candidate has no primary until one is heard, and then fails over to it.

**Cost.** A proposal for a live server loses its turn if a new leader has not heard of that server within half an epoch. A proposal `at_once` is decided whatever becomes of its server, as before.

**Test.** `UnknownServers.*`, with early failover and without.

**Separate review.** It killed a real pod of 16 servers, once with its memories and once without, and started one process. In no epoch did any of that cell's 400 shards go to another server than that one.
With the fix undone, both cases of the test fail.
