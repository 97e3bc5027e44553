# One pod's map took another pod over

**Showed.** `server replace` went to pod A with pod B's `--like`. The folder had B's key and A's map, and once it was started, B adopted that map.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nobody compared the two ids, and a map did not say whose it was.

**Fix.** The commands compare the pod that answers with the files that they use, a local pod's too, before they change anything. In format 2 each decided map names its pod, and no process starts from another's, or adopts one.

**Test.** `test_one_pods_files_and_map_are_of_no_use_in_another`, `ChangesTest.StampsTellWhatHasChangedAndWhoseMapItIs`.
