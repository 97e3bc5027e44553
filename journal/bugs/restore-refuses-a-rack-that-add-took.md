# A restore refused a rack that `server add` had taken

**Showed.** A server was added in a rack of 2^31 or more. The pod worked and its backups were sound, but none could be restored: "servers.rack: must be a whole number from 0 to 2147483647".

**Found by** a separate review of the operator's tools.

**Cause.** The API and the pod map hold a rack in 32 bits, and `pod.toml` allowed 31.

**Fix.** `pod.toml` takes every rack that the map can hold. To refuse the addition would have left the backups that exist useless.

**Test.** `test_a_pod_with_the_highest_rack_is_restored`.

**Cost.** None.
