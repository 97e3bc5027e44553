# A newcomer got the settings of the day of `init`

**Showed.** A pod was set to `failover = "tick"` on every server. Then one was replaced, `--like` the operator's folder from `init`. When it came to lead, it failed 100 shards over ahead of the tick.
It would as well have gone back to fewer `rollbacks`, a shorter timeout or old addresses.

**Found by** a test of the operator's tools.

**Cause.** `add` and `replace` copied the `pod.toml` beside `--like`, and compared [only the keys](added-server-revives-a-retired-token.md) with the pod's.

**Fix.** They compare its settings and addresses too, with those that `Describe` gives. They refuse before they change anything, and name the difference.

**Test.** `test_a_server_is_not_added_with_other_settings_than_the_pods`.

**Cost.** No server can be added while an edit is being rolled out, since [every server is compared](doctor-misses-settings-that-differ.md).
