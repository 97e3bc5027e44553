# A late pulse revives the dead

**Showed.** A lone survivor found a cell-mate dead twice, and then left it its shards for 21 timeouts.

**Found by** seed 620 of `--kind clocks`, and by seeds 7796 and 322 (`--kind shards`).

**Cause.** A pulse that had been held up landed on top of its writer's last. It was new on that memory, so it was dated by the read before. After two such revivals, the judge took the process for one that [lives behind a cut](shards-keep-moving-under-a-partial-cut.md).

**Fix.** A run's stamps only rise, so a pulse is a sign of life only if it is the newest that any board has shown.

**Test.** `Pulses.OneThatLandsLateRevivesNobody`.
