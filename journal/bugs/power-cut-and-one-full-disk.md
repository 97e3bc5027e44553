# After a power cut, one full disk stopped its groups for good

**Showed.** All five disks came back, and one was full, or filled during the takeover. Its groups decided nothing for as long as it stayed so. Had the machine stayed dead, they would have resumed after `replace_after_ms`.

**Found by** the separate reviews of 0.2.0.

**Cause.** Heirs count only all together until a member has been absent for that long, and only a pre-vote without a quorum noted an absence. A pre-vote only reads, and a full disk answers reads.

**Fix.** A member that gives no grant or takes no write is absent. A ballot whose working members make no quorum tells its campaign who they are (`Leader::holdup`), and that begins the same wait.
The ballot is ended as soon as the wait or a vouch would let the next one decide. Status asks for the vouch, for groups and for the pod map.

**Test.** `BadDiskAfterPowerCut`, in `tests/sim/bad_disk_after_power_cut_test.cc`.
