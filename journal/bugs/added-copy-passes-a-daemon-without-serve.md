# An added copy passes a daemon without `Serve`

**Found by** the model that mended [this for `Serve`](forced-set-passes-a-primary-whose-process-has-just-hung.md), and by another's attempt to break that fix (`added-copy-passes-a-cut-off-table`).

**Shows.** The link of a daemon on the separate calls is silent. An operator adds a copy and is told of success, while the daemon keeps its old token.

**Cause.** A watch cannot ask for a release, and does not tell the process what has arrived. So the process answers for such a daemon, unless its `KeepAlive` is late.

**Open.** To refuse every such change would leave storage that keeps no sets with no way to add a copy.
Untried: give the shard anew first, and hold reads of its set. Then end the watch, and write the change once it has resumed after the new token.

[A patch](../alternatives/release-by-the-daemon-itself.patch) adds a copy only once the daemon has itself released the shard or left. Its test fails without it, and the simulator's tests and 16 suites pass with it.
It is not applied, since the promise check, the planted bugs and most block suites have not run with it. A daemon whose `KeepAlive` leaves while its table serves on may still be passed.

**Test.** `tests/defects/added-copy-passes-a-daemon-without-serve`, which is expected to fail.
