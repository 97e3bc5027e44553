# An added server brought a retired admin token back

**Showed.** After the token was changed on every server, `server add` gave the newcomer the operator's old `secrets.toml`. The leaked token drained a server through it.

**Found by** the separate reviews of 0.2.0.

**Cause.** `add` and `replace` copied the files beside `--like` and never compared them with the pod's.

**Fix.** `Describe` gives a digest of the server's key, tokens, names and authorities. Both commands refuse files with another, before they change anything, and say where to get the right ones.

**Test.** `test_a_server_is_not_added_with_keys_that_have_been_retired`.

**Cost.** A new field in `DescribeResponse`.
