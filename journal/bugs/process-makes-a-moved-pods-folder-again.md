# A running process made the folder of a moved pod again

**Found by** CI at 19de6a40 and 6fba9d4d, where `test_witnesses_outlast_a_copy_that_is_destroyed_and_a_move` failed now and then.

**Showed.** A running pod's folder was renamed. Within 4 s the old path existed again, with nothing but `servers/N/process/` in it, so the folder could not be moved back.

**Cause.** Each write of a kept file made every missing folder above it. The test passed only if no such write fell between its two renames.

**Fix.** A process makes the whole path once, as it starts. Later it makes only its own folder, which an operator may delete at any time, and logs `file_not_kept` if the one above is gone. It costs nothing.

**Test.** `test_a_process_makes_its_own_folder_again_but_not_that_of_a_pod_that_moved` in `tests/server/test_up_and_down.py`, which waits for the write. The older test is unchanged.
