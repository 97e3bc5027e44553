# The last primary took no copy back without its process

**Found by** a model's attempt to break the fixes of the block device.

**Showed.** A volume with one copy lost that server's process. The other daemons returned, and writes waited for ever.

**Cause.** The primary asked only its own process. It kept using its copy, so no interim tenure began.

**Fix.** A primary that cannot read the set for a returning copy asks for an interim tenure.

**Test.** `test_a_primary_that_was_left_with_one_copy_brings_the_others_back`.

**Cost.** One takeover.
