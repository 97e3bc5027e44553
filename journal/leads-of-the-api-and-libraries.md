# Leads about the API and the libraries

Three reviews of 4e677a79 by models left leads that they had read but not proved. This is what became of each. "By reading" means that no test holds the outcome.

| Lead | Outcome |
|---|---|
| `LogExporter::pass_hole` lends out a job that may be popped | Mended: a job stays while it awaits a callback. By reading |
| `Subscription::on_ended` ignores `stopped_` | No fault now: `stop` closes every stream and drops what has arrived. `SubscriptionInHand.*` destroys tables in their callbacks |
| `are_sinks_behind` asks only a `Serve` call's sink | Mended: it asks the newest too. By reading |
| A page of tenures has no bound, and too large a frame ends the process | A link now drops such a frame, and the limit is 160 MB. The largest group's page, with every shard gained and every set changed, comes to about 60 MB by estimate. It was not run |
| `Buffers::keep` counts too little for small pieces | Mended: it counts their capacity and 64 bytes |
| `Splitter::extents_` only grows, even after a recovery | Mended: it begins again with each branch of the log. By reading |
| `check_drawn` draws every new shard in one step | Still so. It holds the loop only while an operator adds very many shards to a pod with a server out of service. Not measured |
| `Table::place_orphans` keeps a large restored pod's leader busy | Not followed here. See [the cost of replay](replay-cost.md) |
| A forged `resume` makes event numbers wrap round | Mended: such a `resume` is refused |
| `/api/history` wraps round at the last number | Mended: such a query is refused |
| The C library reads its certificates once, and tries for ever after one expires | As [the manual](../docs/keys.md) says. `tenure_error` gives the cause, and a daemon should serve on while its process is out of reach |
| No farewell is sent between two connections | [Mended](bugs/close-after-a-broken-stream-keeps-the-shards.md) |
| Python's `leave()` hangs in a signal's handler | True, and [mended](bugs/python-leave-hangs-in-a-signal-handler.md) |
| With `sets = false`, a change of a set ends the run | Mended: `ServedWithoutOptions.ADropOfACopyIsRefusedAndTheRunGoesOn` |
| `tests/promise-check` joins a command's output and its complaints, which once cut a line of JSON | Still so. It can end a run of that checker, and cannot make one pass |
| Under ASan, that checker's preloaded library gives a false double free | Still so. Set `ASAN_OPTIONS=allocator_release_to_os_interval_ms=-1` |
