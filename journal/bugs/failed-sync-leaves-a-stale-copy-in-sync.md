# The page cache hid a copy's failed sync

**Showed.** A daemon exited on a failed sync, restarted, passed the comparison and rejoined. Once its pages had left the cache it served the block as
it was before an acknowledged write.

**Found by** the separate reviews of 0.2.0.

**Cause.** Linux keeps pages that it failed to write, marked clean, and the digests were taken of those.

**Fix.** A copy drops its file's cached pages when it starts.

**Test.** `test_a_write_that_only_the_cache_had_is_refilled`.

**Cost.** A daemon starts with a cold cache.
