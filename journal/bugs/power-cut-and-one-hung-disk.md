# After a power cut, one hung disk kept its groups in a takeover for ever

**Showed.** All five disks came back, and one hung in its syncs. Its groups decided nothing, their old epochs could not be read, status asked for nothing, and a vouch did not help.

**Found by** the separate reviews of 0.2.0.

**Cause.** The takeover needed all five heirs, and waited for the fifth grant without end. What it took on trust was fixed when it began, so neither the wait nor a vouch could reach it.

**Fix.** That of [the full disk](power-cut-and-one-full-disk.md). A member counts as hung once it has done nothing that it was asked to for two seconds, or twice the pod's patience if that is longer.

**Test.** `BadDiskAfterPowerCut`, in `tests/sim/bad_disk_after_power_cut_test.cc`.
