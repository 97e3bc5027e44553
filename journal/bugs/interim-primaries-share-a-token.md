# Interim primaries shared a token

**Found by** a model's review of [the fix that brought them](volume-with-no-process-at-home-cannot-fail-over.md).

**Showed.** Two members of a set each changed it under one epoch, and neither named a run.

**Cause.** An interim token was the epoch of a read, and the whole time without a primary counted as one tenure that every member shared.

**Fix.** A run first claims the shard, and the log records its server, its life and the token (`ownership/interims.h`). Each token is granted once, and ends the tenure before it. Only the last claimant changes the set.
A run's first claim in a group bars the runs that claimed there before it. No claim is taken while the server's process is known to live, since that knows the runs better.

| Other ways | Why not |
|---|---|
| The first change of the set is the claim | The token would be in use at the copies before it was granted. To change the set before fencing raises its version, which makes the file of every restarted copy look old |
| A failover to "no primary", or a renewal by the seal | Watches would report it, it would take an instance from proposals, and it names no run |
| One claimant for each epoch of a group, with no state for each shard | After a mass fault, hundreds of daemons would queue for five epochs a second |
| A run says when it began, which orders the runs | After a wrong clock or a recovery, the new run could be the one that is barred |

**Test.** `test_interim_primaries_share_no_token_and_only_the_present_one_changes_the_set`, `Orphan.*`. The script's calls make no claim, so both are now `DEPOSED`.

**Cost.** A kind of record, a field of checkpoints, and a byte in each request for a set. An interim takeover takes one more call and record. A group has at most 16,384 interim tenures, so that its checkpoint fits in a write.

**Left.** An old run that has never claimed, and wakes after the new one has, passes for the newer. The pod gets the same bytes from a third run that has just started, and the process that knew better is dead. They share no token.
