# A primary without a process served a deleted shard

**Found by** the fix of [its sibling](interim-primary-hears-nothing-of-the-pod.md), which left it without a test.

**Showed.** The processes of a volume's homes died or hung, and its shard was deleted. Its last primary went on acknowledging writes.

**Cause.** Only its stream would have told it. Any other end of a tenure brings a successor, whose fence does.

**Fix.** Twice a second a daemon reads the sets of all its tenures, through any process, and gives up those whose shards are vacant or have another `born`.
It does so with or without a stream, since a stream to a process that hangs looks sound.

**Test.** `test_the_last_primary_hears_that_its_shard_was_deleted`.

**Cost.** That call, and a thread.
