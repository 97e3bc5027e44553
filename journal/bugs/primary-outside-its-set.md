# A primary outside its set

**Showed.** Once, a checker on real pods saw shard 7 with primary 5 in an epoch for which it had recorded the sets [3, 2], [3] and [3, 1, 2]. That run's data are gone, and it had
not recorded changes of sets whose calls ended in errors. So that one case cannot be traced.

**Found by** the separate reviews of 0.2.0.

**Cause.** The simulator's auditor could not have said either: it looked only at values that began a tenure, and excused those that a failover had passed over. Now it holds **every** value of
every epoch, changed or not, against the set at that point of the log: when the value is decided, and again when it settles. Three ways lead to such an alarm.

1. [A value at once that a failover passed over](dropped-server-is-named-by-a-passed-over-value.md). It needs values at once, deaths and changes of sets, which that run had. The auditor
   finds it within some hundreds of seeds when the old rule is planted, so it is the likeliest.
2. [A leader with an old map](old-map-keeps-a-dropped-primary.md), for an added shard.
3. No bug: a failover gives the shard to a server, which is then dropped before that epoch settles, by itself or after a second failover. Its tenure began before the removal, and its
   instance has one value for ever. The auditor allows exactly this.

**Fix.** The first two are mended. With them the auditor found no other way, in over 20,000 new seeds, a third of them with changes of the map.

**Test.** `Auditor::check_named` in every seed, and the planted `kSetDespitePassedOver`.
