# A page of tenures had no bound, and a record no check

**Showed.** Only by reading. A page that is larger than a frame is dropped at every try, so its daemon would hear nothing more of that group. Hosts refuse a record of over 32 MiB.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** A page listed a shard's set once for each change of it, in up to 64 epochs. Even with each set once, the largest group can need 142 MB by arithmetic, and a frame held 65 MiB. `Leader::append` took any size.

**Fix.** A page has each changed set once, and a frame holds 160 MiB. A leader that plans a record which no write holds gives up its ballot, with the requests that it held, and writes nothing.
No such record is known. Seals, views, values at once, hand-overs and evictions fit though they name every shard, and the other kinds are cut off at 32,768 entries or fewer. The largest settled table that we could make takes 23 MB.

**Left aside.** Splitting a page needs a topic for a part of an epoch, which every cache and watch would have to understand. It would serve only groups of a million shards with ten or more candidates each.

**Test.** `PageOfTenures.*`, `LargeRecord.*`, `LargestRecord.*` and `LargestSettledState.*`. A page of that size was not sent between real processes.

**Cost.** A peer that has the pod's key can make a link hold 160 MiB for a frame.
