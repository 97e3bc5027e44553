# A copy without `unbegun` passed for the original folder

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** Given such a copy as `--dir`, `recover` did not ask about the file, and the original kept it. No second decision was shown.

**Cause.** A folder that had used its file up looked just like that copy.

**Fix.** Such a folder now has the file `begun`.

**Test.** `tests/server/test_beginning.py`, where a recovery is given a folder of keys.

**Cost.** A folder that an earlier release has begun needs `--unbegun-is-gone`, if no settled epoch survives.
