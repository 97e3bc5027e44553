# Restarted members of a set that had never changed counted before any takeover

**Showed.** Two members of a drawn set restarted blank. The pod renewed the tenure, and while the new takeover was still under way, a plain `replace` took the primary's disk.

**Found by** a model's attempt to break the proof of copies at ba378c33.

**Cause.** A primary in its first run needs no takeover of a set that has never changed, since its own copy is whole. The report of confirmed copies took that for a takeover, which speaks of the other copies too.

**Fix.** Until a takeover is reported, a member whose daemon has had an earlier run is unconfirmed. That alone renews no tenure, so a slow takeover can end.

**Test.** `UnchangedSet.RestartedMembersCountOnlyAfterATakeover`.
