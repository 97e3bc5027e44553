# `doctor` missed settings that differed

**Showed.** One process ran with `failover = "tick"` and the rest with "early". `doctor` said that all was well. And `server add` took an old `pod.toml`, if it happened to ask the server that had missed an edit.

**Found by** a review of [the check of a newcomer's settings](newcomer-gets-the-settings-of-init.md).

**Cause.** Only `Describe` gave a server's settings, and only one server was asked.

**Fix.** A `Ping` for a server's keys gives its settings too. `doctor` names the servers that differ from most, and how. `server add` and `replace` compare the newcomer's with those of every server that answers, but for the one that is replaced.
A server of 0.2.0 does not tell, and is passed over.

**Test.** `test_one_server_with_other_settings_is_named_and_bars_a_newcomer`.

**Cost.** A new field, `PingResponse.settings`. `doctor` warns, and `add` and `replace` refuse, until an edit has reached every server that is up. They wait 5 s for one that is out of the operator's reach.
