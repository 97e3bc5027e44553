# A mount that fstab lists behind a symbolic link was not awaited

**Showed.** With `/srv` a link to `var/srv`, an entry for `/srv/disk`, and `memory_dir` in `/srv/disk/memory`, a host without a note started blank beneath the mount.

**Found by** a model's attempt to break the fixes at ba378c33.

**Cause.** The resolved `memory_dir` was compared with the entry as it was written.

**Fix.** An entry that lies above `memory_dir` as that is written is resolved too. Other entries are not, since a look at an unrelated mount may hang.

**Test.** `test_an_entry_of_fstab_may_lead_through_the_symbolic_link_that_memory_dir_does`.
