# Drawn candidates shared a rack in a pod with zones

**Showed.** Seven servers stood on two feeds in four racks, with a tie-breaker in the first rack. Of 1,000 shards, 439 had two of their three candidates in that rack, though a draw with three racks and three zones exists.

**Found by** a model's test of a user's tasks at 4e677a79.

**Cause.** The draw took one server after another and never went back. The first two could use up the racks of the only zone that was left.

**Fix.** A second rule of the draw. Where no server is left that has a new rack and a zone with room, it exchanges earlier ones along an augmenting path, as in a matching of racks to zones. So it finds a flawless list whenever there is one.
A new pod with zones or weights and drawn candidates has `draw_rule = 2` under `[formatted]`. The fingerprint covers that, a restore keeps it, and C++ tables are sent it.

**Left aside.** A pod that exists keeps its draw, since its logs are replayed by it and its data lies by it. Its operator can give those shards lists, as before.

**Test.** `Zones.CandidatesShareARackOnlyIfTheyMust`. `Zones.NeitherRuleOfTheDrawChangesWhereRacksSpanZones` holds both rules fixed.

**Cost.** One key in `pod.toml`, and one field in `Draw`.
