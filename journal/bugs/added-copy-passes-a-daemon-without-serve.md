# An added copy passes a daemon without `Serve`

**Found by** the model that mended [this for `Serve`](forced-set-passes-a-primary-whose-process-has-just-hung.md), and by another's attempt to break that fix (`added-copy-passes-a-cut-off-table`).

**Showed.** The link of a daemon on the separate calls is silent. An operator adds a copy and is told of success, while the daemon keeps its old token.

**Cause.** A watch cannot ask for a release, and does not tell the process what has arrived. So the process answers for such a daemon, unless its `KeepAlive` is late.

**Fix.** One rule covers every daemon: only its own word shows that it has let go. That is a release. The process [never answers for it](added-copy-passes-an-unfenced-predecessor.md).
The refusal names two ways on: the primary adds the copy, or a program on `Serve` takes the daemon's place for a moment.

A shard in doubt was exempt from the wait, even once it had a primary again. That exemption is gone too.

| Option, weighed and not built | Why not |
|---|---|
| End the watch, and answer once it has resumed | The link can fall silent just afterwards, before the new token has come |
| Give the shard anew, hold reads of its set, and write once the watch has resumed after the new token | A daemon reads its set when a tenure begins, and `on_tenure` runs on the table's thread. So the held read would keep the watch from resuming |

**Test.** `test_no_operator_adds_a_copy_under_a_daemon_without_serve` and `test_a_shard_in_doubt_gains_no_copy_without_a_release`.

**Cost.** An operator cannot add a copy under a daemon on the separate calls, as one could in 0.4.0. That lasts after its table has closed.
