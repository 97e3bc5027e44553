# A new pod took the map that a restore had left

**Showed.** A new pod's folder was copied over that of a drill. The pod then had the drill's 64 shards for its own 8, and one server counted as removed.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** A `server.toml` that names no map takes the file `map` beside it, since a playbook may copy a first folder over a successor's. The map that a restore wrote named no pod, so it passed for any.

**Fix.** A restore names its pod in that map. A map that `server.toml` does not name is used only if it names this pod, so those that older restores left are passed over too. Both daemons go by that, since the map also numbers the machine.

**Rejected.** Full stamps in the restored map. They say that a log has decided its version, and the new map's log would then look rolled back.

**Test.** `test_a_new_pod_leaves_alone_the_map_that_a_restore_has_left`.

**Cost.** None. A pod that was formatted with format 1 still takes a nameless map of that format, which its replacements wrote.
