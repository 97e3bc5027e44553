# An interim primary never took its rival back

**Found by** a model's attempt to break the fixes of the block device.

**Showed.** A link between two daemons without processes was cut, and healed. Writes waited for ever.

**Cause.** The daemon that lost had fenced its own copy with a later token than the winner's.

**Fix.** A copy that refuses a fence gives its token, and the primary then takes a new one.

**Test.** `test_a_copy_returns_though_a_rival_has_left_its_fence_there`, `test_interim_primaries_lose_no_write_under_load`.

**Cost.** One takeover.
