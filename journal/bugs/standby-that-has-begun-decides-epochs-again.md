# A standby that had begun decided epochs again

**Showed.** Its machines were begun and switched off one at a time, so it decided nothing. Switched on after another restore had run, it decided that pod's epochs.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** Servers that have begun need no command, so nothing could ask.

**Fix.** No server of a restored pod begins until most of them run at once. The pod then decides, so the word for any later restore covers it.

**Test.** `test_a_restored_pods_servers_do_not_begin_one_at_a_time`.

**Cost.** A restored pod needs over half of its servers for its first start.
