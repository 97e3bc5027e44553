# A member that had restarted on a blank disk counted as a copy

**Showed.** A loop of `ok-to-stop`, stop and start on a new disk passed every check, and left an idle shard on no disk. So did the manual's own recipe with `drain` and `undrain --wait-in-sync`. There was no fault.

**Found by** models' tests of the replica library and of the commands that change servers, at 9247dd15.

**Cause.** The pod counted every live member of a set. An idle primary needs up to 3 s to find that a copy has restarted.

**Fix.** A member counts only if its primary has [confirmed it during its daemon's present run](../proof-of-copies.md). `undrain --wait-in-sync` waits for that.

**Tests.** `tests/kv/test_confirmed_copies.py`, `ConfirmedCopies.*`.
