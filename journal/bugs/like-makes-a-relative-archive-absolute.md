# A newcomer's archive was a path on the operator's machine

**Showed.** With `archive_dir = "archive"` in `--like`, as `restore` writes it, a newcomer could not archive. With `--like ./server.toml`, it got no copy of `pod.toml`.

**Found by** a separate review of changes on real machines.

**Cause.** Paths are made absolute when they are read, and this one was not turned back. And the pattern's folder was compared with a slash at its end.

**Fix.** An archive in the pattern's folder becomes an empty one in the newcomer's.

**Test.** `test_a_newcomer_has_its_archive_where_its_pattern_has`.
