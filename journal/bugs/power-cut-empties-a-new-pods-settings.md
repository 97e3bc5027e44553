# A power cut emptied a new pod's settings

**Showed.** The pod had decided epochs, and could never be started again.

**Found by** the separate reviews of 0.2.0.

**Cause.** `write_file` synced only if it was asked to, and never a folder.

**Fix.** It always syncs the file and its folder, and `make_folder` syncs each name that it makes.

**Test.** `Files.AFileAndTheFoldersMadeForItAreSyncedBeforeItIsCalledWritten`.

**Cost.** Two syncs for each file that `init`, `up`, `restore` and `server add` write.
