# `--force` gave up a shard's last copy, and named none

**Showed.** The manual advised `replace --force` for the lost disk of a memory host, and that also gave up the last copies on a sound data disk. A removal that rightly waited advised `--force`, which lost the writes too.

**Found by** a model's test of the commands that change servers, at 9247dd15.

**Cause.** One flag overruled the checks of history and of copies, and stood for a silent group. For a removal it ended the only rule about dropped servers.

**Fix.** `--force` lowers the copies that must stay to one, and never to none. `--disk-is-lost` lists the shards at stake, and gives them up only with `--confirm`. See [the design](../proof-of-copies.md).

**Tests.** `tests/kv/test_last_copies.py`, `test_force_lets_a_shard_be_left_with_one_confirmed_copy`, `ChangesTest.AnUnheardGroupMayHaveALastCopy`.
