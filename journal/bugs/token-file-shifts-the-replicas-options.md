# A new option shifted the replica's options

**Found by** a run of the key-value example and the Python package of 9247dd15 on the shared library of 8629ae68.

**Showed.** The daemon ended at its start, and took its list of other addresses for the name of a token's file.

**Cause.** `token_file` had been added to `tenure_options`, which lies at the front of `tenure_replica_options`. The package replaces the shared library under programs that were built earlier.

**Fix.** The field is gone, and a C program names the file in its `token`.

**Tests.** A `static_assert` in `clients/replica/functions.cc` holds the sizes of the structs.
