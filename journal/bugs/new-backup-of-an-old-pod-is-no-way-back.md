# A new program's backup of an old pod was no way back

**Showed.** The new `tenure backup` saved a pod that still ran 0.3.0, and exited with 0. That release refused the file.

**Found by** a model's test of the core at 54c72496.

**Cause.** The file bears the program's format, which was never compared with the pod's.

**Fix.** The command refuses a pod of another format, and says to use that pod's own `tenure`.

**Test.** `test_a_pod_of_another_format_is_left_to_its_own_release`.

**Cost.** One more call of `Status`.
