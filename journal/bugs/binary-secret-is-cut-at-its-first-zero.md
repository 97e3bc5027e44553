# A binary secret was cut at its first zero

**Found by** a model's test of the clients at 54c72496.

**Showed.** The block device's secret began with a zero byte, and a gateway without it was let in.

**Cause.** The file was read with `getline`, up to a zero.

**Fix.** The whole file is read. An empty one is refused.

**Test.** `test_a_secret_counts_beyond_a_zero_byte`.

**Cost.** Where the secret has a zero byte, old and new programs do not let each other in.
