# Four seeds that nobody had traced

Three seeds had failed on working builds, and passed once the code had shifted them. Each was replayed on the build on which it had failed. A fourth failed while those were mended. None showed a loss or a wrong answer.

The first guess was that the first two were the oracle's error about records in buffers, which had been mended since. That was wrong for both: `excusals` 1745 still failed with that mend applied to its build.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| `excusals` 1745 | A set resumed two versions low, where the hole had one change of it | One record beyond the hole changed this set, and that of a shard whose birth lay in the hole. The recovery passed over the whole record. That was safe, since every set is then in doubt, but it lost more than it had to | The recovery drops only the entries of rows that it lacks. With that alone, the seed passes on its own build. `Ledger.KeepsOtherShardsChanges*` |
| `upgrades` 2299 | A shard resumed with an empty set, which it never had | Its birth lay in the hole, and a later birth left its row vacant. A change of its set then raised that row's version | The pod is right: the number has been used, has no shard, and is skipped by a rising total. The oracle now accepts that, but only after a birth that may be lost. `tenure shards` no longer claims that such a shard was deleted. `OraclesAfterALoss.*AVacantRow*` |
| `upgrades` 1643 | A daemon kept a shard that it had resigned | The simulated daemon dropped a request while its `Hello` waited for the process, and that `Hello` did not count the request. The C and Python libraries hold a request back until it can be sent | The `Hello` counts it, so the process sees the gap. `Served.AResignationThatIsLostBehindASlowHello*` |
| `shards` 1703 | A shard never got a primary after a recovery | The simulated operator answered for a free number. A rising total then put a shard there, which waits like any other of a group in doubt, and the operator did not answer again | It answers again, as the manual says |
