# In mid-roll, a replacement was refused only by chance

**Showed.** `tenure server replace` was refused, and the same command again was `DECIDED`. The blank machine became a shard's primary.

**Found by** a separate review of the latest fixes.

**Cause.** [The check](old-leader-keeps-a-replaced-server-in-its-sets.md) runs in the process that takes the call, and one of 0.2.0 has none. The command calls any.

**Fix.** In format 1 the command first asks every process that is up, and refuses if one runs 0.2.0. That release cannot be changed, so its own command, and a `Change` that reaches it otherwise, stay unguarded.

**Test.** `test_a_dead_server_is_replaced_only_once_no_leader_runs_the_last_release` in `tests/upgrade`.

**Cost.** Until the upgrade, a call to each process. A replacement waits for every process of 0.2.0, even one that leads nothing.

**Since then.** A separate review of this fix reached only one old process, through a tunnel, and the pings that failed passed for this release. The command now also heeds the release of the server that it asks.
`test_no_replacement_goes_through_a_tunnel_to_the_last_release` holds that.

**Still open.** `last-release-replaces-a-server-unguarded`. No newer program takes part: at the same address, 0.2.0 decides a replacement without a write.
All that it asks of others is their status, and one that made it refuse would mislead its `status`, `doctor` and `remove` as well.
