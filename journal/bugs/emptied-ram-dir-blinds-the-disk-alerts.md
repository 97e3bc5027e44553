# An emptied `ram_dir` blinded the disk's alerts

**Found by** a model's test of 0880c872.

**Showed.** After `ram_dir` was deleted under a running host, its disk's series were gone, and a full disk raised no `TenureDiskFailing`.

**Cause.** The host made only its witness anew. The process reads the host's gauges from a file, which stayed missing.

**Fix.** The host moves its gauges into a new file, as it does its witness.

**Test.** `test_a_disk_is_still_watched_after_its_hosts_ram_dir_has_been_emptied`, `GaugeFile.MovesIntoANewFileIfItsOwnIsDeleted`.
