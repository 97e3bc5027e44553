# An earlier folder got a successor dismissed

**Found by** a model's test of pods on separate machines.

**Showed.** A server was added and later replaced. A playbook copied its first folder over the successor's, which was then shut out.

**Cause.** A machine's number comes from the file `map`, which both folders have.

**Fix.** `replace` writes the map under a name with its version too, and the daemons take the newest in their folder.

**Test.** `test_an_earlier_folder_over_a_successor_dismisses_nobody`.

**Cost.** One more file. A copy that deletes other files, or that brings back an old address, still shuts the machine out.
