# A restore turned a decision that had been told into a refusal

**Showed.** A candidate's losing proposal was told the decision. Its server then left the list. After a backup and a restore, all by one release, the same proposal was `REFUSED`.

**Found by** a model's test of the fix below, before any release had it.

**Cause.** [The rule for the epochs of 0.4.0](refusal-of-the-last-release-is-taken-back.md) took the first segment of every restored pod for an old one, since a restore forgot the pod's format.

**Fix.** `[lineage]` keeps the format of the first pod.

**Test.** `test_a_loser_is_told_the_same_after_a_restore`.

**Cost.** One key in `pod.toml`. A pod that e258ea16 restored lacks it, and its first segments go by the old rule.
