# Python dropped an OutOfSync before it left

**Showed.** A daemon whose write had taken a third of its ttl called `out_of_sync`, and then `leave`. The word was never sent, and its bad copy was later named. No release had this bug.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** [The fix for hung daemons](hung-python-daemon-keeps-its-shards.md) held every request back soon after the last call for events, and the farewell passed them.

**Fix.** The thread that takes the events may send for the whole of its ttl, and `leave` sends what is held first. The test is `test_python_sends_the_word_of_a_slow_daemon_that_takes_no_more_events`.

**Cost.** A daemon whose own loop only makes requests is found late after up to twice its ttl. One that leaves at once can still overtake its word, so it should await the `CHANGED`.
