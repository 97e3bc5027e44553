# An added copy passed a primary that nobody had fenced

**Found by** a model's test of the core at 6fba9d4d, and by reading.

**Showed.** A primary's process died, and its daemon served on. The successor released the shard before it had taken it over, an operator's copy was added, and the old daemon acknowledged a write without it.
The same came of a successor that had no daemon yet, or whose daemon had left. A daemon whose `KeepAlive` had left was passed too, though its table served on.

**Cause.** A release showed only that the present primary had stopped. Where there was no run, or the run had left, nobody was asked at all.

**Fix.** One word counts: the release of a tenure that the daemon has taken over. Only a created shard's first tenure needs no takeover. A process never answers for its daemon.
A shard that has moved to a server without a daemon waits for one, if any of its candidates has had one.

A daemon that takes over lazily must be told that somebody waits, so the first `RELEASE` comes at once. If that is answered too soon, the next waits for the takeover. Otherwise every tenure would end before it had fenced.

| Option | Why not |
|---|---|
| Ask for a takeover only of runs that have reported one, and only for sets | It misses a spare server's first shard, and a list. The test that found the bug has both |
| Hold back every `RELEASE` until the takeover | A shard that the daemon does not use could never gain a copy, and drains would wait |
| Exempt shards that no daemon has ever held | The table does not know that, and would need a new column |

**Test.** `tests/clients/test_late_copies.py` and `AddedCopy.RestsOnNoReleaseOfATenureThatHasFencedNobody`.

**Cost.** No operator can add a copy under a daemon that reports no takeovers, or has stopped. A release has one more field for each tenure.
