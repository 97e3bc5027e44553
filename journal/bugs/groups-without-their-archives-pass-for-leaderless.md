# Groups whose archives were away passed for leaderless

**Showed.** While a shared archive was unmounted, `server replace` of a dead server was refused unless forced, changes of the map waited, and `vouch` said that working groups still waited.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A group was taken to have a leader if some memory was filled, and [one whose archive is away no longer is](archive-that-lost-files-counts-as-whole.md).

**Fix.** A leader's status says `led`.

**Test.** `test_while_the_archives_are_away_only_the_replacement_of_a_live_memory_waits`.

**Cost.** A field at the end of a group's status, and in the API.
