# The Python replica ended at a shard of 2 GiB

**Found by** a model's test of the libraries at 8629ae68.

**Showed.** When a shard whose dump had 2 GiB was to be copied, each primary in turn ended with `SystemError`.

**Cause.** `ctypes.string_at` takes its size as a C `int`. From 4 GiB on it would have cut the bytes short.

**Fix.** Such bytes are read through an array.

**Test.** `test_an_action_may_have_more_bytes_than_an_int_counts`.
