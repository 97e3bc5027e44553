# A process with an old map called good requests malformed

**Showed.** A server was cut off while shards and a server were added. It answered `INVALID_ARGUMENT` for them, which ended a table for good.

**Found by** the separate reviews of 0.2.0.

**Cause.** Numbers were judged by the process's own map, and nothing asked whether that was the newest.

**Fix.** A number beyond the map is malformed only once a pre-vote among the map's memories has found no newer map (`MapCheck`). Otherwise the call is `UNAVAILABLE`, and clients go elsewhere. A number that no map could have is malformed at once.

**Test.** `BeyondTheMap.*`. `test_a_malformed_request_fails_whole_and_changes_nothing` holds the healthy pod to its old answers, and `test_an_unknown_shard_is_not_called_malformed_by_a_map_that_may_be_old` the API and the command, which quotes the last answer when its time is up.

**Cost.** Such a call takes a few beats, or three timeouts while a map replica is down. Without a quorum of the map's log it is `UNAVAILABLE` even if it is malformed.
