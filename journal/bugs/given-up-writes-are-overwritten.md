# The only files with writes that a reset gave up are overwritten or deleted

**Found by** three tests by models at 9247dd15: of the block device, of disasters and of the library.

**Showed.** A reset passed over two disks, which later returned. Their files were filled in place, with no word, if the volume had had a new primary since, or if they were only one write ahead. If their servers were no longer homes, they were deleted whatever they held.

**Cause.** A fill guessed from counts of writes whether two histories had parted. That works only in the tenure that parted them, and has to allow for a last write that was never acknowledged. A deletion compared nothing.

**Fix.** [The label records each fork](../forks.md), and fills and deletions both go by that.

**Test.** `tests/block/test_forks.py`.
