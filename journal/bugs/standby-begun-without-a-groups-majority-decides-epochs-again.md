# A standby that began without a group's majority decided epochs again

**Showed.** Three of five servers began together, with one of the only group's three memories. The other two began alone. The standby had decided nothing, and later took the epochs of another restore.

**Found by** a model's attempt to break the fixes of 0.5.0.

**Cause.** The guard counted servers, and a decision takes memories of one group. And the guide let a restore that had decided nothing count for nothing.

**Fix.** A restore notes each group's members, and the first servers begin only with a majority of some group. Even those may be switched off before their first decision, and no later restore can see that.
So before it lets any begin, the command names the epoch that every later restore must be given.

**Rejected.** To let `restore` skip past every start that this machine has noted. Each would cost a year of epochs, of which a pod has 50, and another site would know of none.

**Test.** `test_a_restored_pod_begins_only_with_most_of_a_groups_memories`.

**Cost.** One more field in the file `unstarted`. A folder without it counts only servers.
