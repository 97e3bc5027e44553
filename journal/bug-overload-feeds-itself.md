# Overload fed itself

**Showed.** Processes that were late asked more of their memories. Each late leader cost eight takeovers, which made its successor late, until healthy servers lost their shards.

**Cause.** Beats never slowed down, every missed beat made seven cell-mates ask a host, and nothing learnt from a needless takeover or a wrong suspicion.

**Fix.** The rules are the same for every size. A beat that is over half a period late counts as the next one too. A host is asked about an exit only once a probe is ignored.
Each needless takeover doubles the cell's patience with its leader (`Grace`). A wrong suspicion of a cell-mate slows the judges' clocks as a wrong verdict does, and both fade over eight timeouts.
These were judged in the simulator.

**Test.** `Starved.ProcessesThatAreLateAskLessOfTheirMemories`, which is the test of the old brake, unchanged. `Duels.EndAfterOneNeedlessTakeoverWhichACalmForgets`, `Duels.StallsThatGrowBeyondTheTimeoutMoveNoShard`.
The test of the README's bench no longer claims most of the cores.

**Cost.** While a cell's processes keep stalling, a verdict there takes up to about three timeouts, and a dead leader's successor waits up to four more. An exit that closes no connection is found one `reply_wait` later.
