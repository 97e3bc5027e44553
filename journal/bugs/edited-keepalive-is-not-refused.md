# An edited `keepalive` was not refused

**Found** by a model that followed the user's documents at 4e677a79.

**Problem.** One server's `pod.toml` had `keepalive` turned off, and its dead storage daemon kept its shards.

**Cause.** The fingerprint of a pod's shape left that key out.

**Fix.** A pod that is formatted with format 4 or later has it in its fingerprint. An older file holds nothing by which an edit could be told, so there only `doctor` names the difference.

**Test.** The test of edits after formatting in `tests/server/config_test.cc`.

**Cost.** `keepalive` must be chosen before a pod is formatted.
