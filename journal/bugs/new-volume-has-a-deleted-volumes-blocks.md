# A new volume has a deleted volume's blocks

**Showed.** A volume's shard was deleted, and its number was created again. The new volume returned the old one's blocks, and a client that was still attached to the old one wrote into it.

**Cause.** The block device ignored `born`. Its page said to remove the files first, which nothing enforced, and which did nothing about old gateways.

**Fix.** A volume's configuration has its `born`, which is 0 unless given. A primary takes over no shard with another, every request carries it, and so does the name of each file unless it is 0.
The frame grew by 8 bytes, so the handshake now fails between old and new programs. `tests/block/test_reused_number.py` has three tests, each of which failed before.

**Not chosen.** A copy could keep `born` in its file, and erase itself when shown a later one. But a shard that is created again after a recovery has a new `born` too, and must keep its data.
Only an operator can tell the two apart, and says so by renaming the files.
