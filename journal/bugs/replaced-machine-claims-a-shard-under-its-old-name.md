# A replaced machine claimed a shard at processes that had its old address

**Found by** a model's attempt to break [the check of an interim primary's address](replaced-machine-claims-a-shard.md) at dc738f3a.

**Showed.** In a pod of 80 servers with names, server 2 got a new machine under the same name. Over 20 s after that machine had started, its process was killed, and the old machine's daemon claimed the shard at each process in turn.
Three of 79 said `DECIDED`. In a pod of 18 none did.

**Cause.** The address book looks a name up again only when it is used, and answers that use with the old address. A process that never talks to a server keeps the address from its own start.

**Fix.** A process looks a server's name up again whenever a map gives that server another machine, or ends its swap.

**What is left.** A process keeps the old address if that lookup fails, or if a name server's cache answers it with the old one.

**Tests.** `AddressBookTest.FollowsANameThatIsNotInUseOnceItIsToldThatItMayHaveMoved`. The pod of 80 was staged by hand, before and after the fix, and is not in the suite.
