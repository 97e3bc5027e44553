# A forgotten server's id went to a blank machine

**Showed.** After a restart of the map had forgotten a server, `server add` gave its id to a new one, which a set named as the only copy in sync.

**Found by** the separate reviews of 0.2.0.

**Cause.** The map was restarted while the only cell that knew of that server was off.

**Fix.** That of [its sibling](restart-of-the-map-strands-moved-groups.md): such a restart is refused. After a false `--map-is-newest` an id can still come twice, so `server add` asks the groups,
and is refused while a set has an id that the map lacks. A group that has no leader is waited for a while, and then passed over, since adding servers may be part of its repair.

**Test.** `Reinstalled.ServersRestartNoMapThatWouldBuryThoseWhichAreOff` and `ChangesTest.NoNewcomerGetsAnIdThatASetStillHas`.
