# Overload fed itself

**Showed.** Processes that were late asked more of their memories. Each late leader cost eight takeovers, which made its successor late, until healthy servers lost their shards.

**Cause.** Beats never slowed down, every missed beat made seven cell-mates ask a host, and nothing learnt from a needless takeover or a wrong suspicion.

**Fix.** The rules are the same for every size. A beat that is over half a period late counts as the next one too. A host is asked about an exit only once a probe is ignored.
Each needless takeover doubles the cell's patience with its leader (`Grace`). A wrong suspicion of a cell-mate slows the judges' clocks as a wrong verdict does, and both fade over eight timeouts.
These were judged in the simulator. **Open.** On real processes they are not enough: three runs of `thousand` at ffbb91a5 took 7,541, 383 and 13,300 shards from healthy servers,
against 5,605, 0 and 0 at 2d14155 ([figures](../docs/performance.md#what-the-fixes-of-030-cost)). Most epochs are missed while 501 processes restart. The pod also takes a sixth more CPU than it did, for a cause that is not known.

**Test.** `Starved.ProcessesThatAreLateAskLessOfTheirMemories`, which is the test of the old brake, unchanged. `Duels.EndAfterOneNeedlessTakeoverWhichACalmForgets`, `Duels.StallsThatGrowBeyondTheTimeoutMoveNoShard`.
`tests/defects/overload-feeds-itself` is expected to fail. The test of the README's bench no longer claims most of the cores.

**Cost.** While a cell's processes keep stalling, a verdict there takes up to about three timeouts, and a dead leader's successor waits up to four more. An exit that closes no connection is found one `reply_wait` later.
