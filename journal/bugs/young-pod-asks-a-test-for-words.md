# A test recovered a pod that was too young

**Showed.** `test_a_table_carries_on_after_a_recovery` failed once on a crowded machine: its `Recover` calls never took effect.

**Found by** CI, at 51e14b32.

**Cause.** The test wiped the memories 0.3 s after the start. By reading, no survivor had a settled epoch yet, or not every process had a watermark, and a recovery now asks for a word in either case. The answers were not kept.

**Fix.** That test, and four others that recover a young pod, give the true words. `tests/promises/test_recovery_words.py` covers recoveries without them.
