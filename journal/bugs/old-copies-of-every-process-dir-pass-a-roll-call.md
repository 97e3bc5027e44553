# Old copies of every `process_dir` passed a roll call

**Showed.** A pod grew. All its first servers came back with empty disks, and with each `process_dir` as it was before. A recovery forked a group that had moved to servers which were off.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The copies said that they remembered the first map.

**Fix.** The checksum of `remembered` covers the file's own inode and time of birth, and each version is a new file. So a copy remembers nothing, like a machine that was reinstalled.
[An image of the file system](old-images-of-every-server-pass-a-roll-call.md) needs another guard.

**Test.** `Files.OneThatIsKeptCanTellThatItIsACopy`.

**Cost.** A process whose folder was moved to another file system reads the map's log once more.
