# A recovery from a server's folder let the pod begin again

**Showed.** `--dir` named a folder with the keys and one `server-N`, and nothing was asked about `unbegun`.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** One such folder passed for the original.

**Fix.** It takes every server's folder, or `unbegun` itself.

**Test.** `test_a_recovery_without_the_folder_asks_whether_servers_may_yet_begin`.

**Cost.** An operator who has moved the servers' folders away is asked.
