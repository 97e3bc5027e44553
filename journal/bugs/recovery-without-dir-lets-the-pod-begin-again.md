# A recovery without `--dir` let the pod begin again

**Showed.** Two of three servers had started blank, and the group was recovered by `--server` and a token. After a reinstall, `tenure status --dir` began the pod a second time.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** Only a recovery with `--dir` ended `unbegun`, and no command spoke of that file.

**Fix.** A settled epoch in the kept log proves that most members have used their one beginning. Without one, the pod refuses the recovery until the caller says that no server may begin. The command says so by itself when `--dir` is the original folder, whose file it deletes, and otherwise wants `--unbegun-is-gone`. A folder with only copies of the keys does not count.

**Test.** `test_a_recovery_without_the_folder_asks_whether_servers_may_yet_begin`.

**Cost.** A field in `RecoverRequest`, which programs need when no settled epoch survives.
