# An interim primary heard nothing of the pod

**Found by** a model's attempt to break the fixes of the block device.

**Showed.** It never mended a set that an operator had shrunk, and served a deleted shard.

**Cause.** Only the stream told of those.

**Fix.** The daemon reads the sets of its interim tenures twice a second.

**Test.** `test_an_interim_primary_follows_an_operators_set`.

**Cost.** That call. A last primary that has lost its process, and has had no cause to become an interim one, heard nothing until [a later fix](last-primary-serves-a-deleted-shard.md).
