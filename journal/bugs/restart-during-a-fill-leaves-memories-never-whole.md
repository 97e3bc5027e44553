# A restart during a fill left a memory never whole

**Showed.** The only sound copy of an entry was on a memory whose host restarted while it was asked. Status said "being copied" until the leader changed.

**Found by** the separate reviews of 0.2.0.

**Cause.** The scrub gave the stretch up, to look again once other memories were in reach. By its next look they were the same as before the restart.

**Fix.** It notes any change of reach as it happens, and one that is undone counts too.

**Test.** `RestartDuringFill`, in `tests/sim/restart_during_fill_test.cc`.
