# A server that is hidden from its hub is condemned

**Open.**

**Found by** a model's reading of [the indirect probes](server-hidden-from-two-judges-is-condemned.md). `DISABLED_ServerHiddenFromItsHub` stages it.

**Showed.** In a pod of 17 cells, a server that is cut from its own cell, the next and their hub is declared dead, though 14 cells could hear it.

**Cause.** Only the judge's partners and the next cell's leader probe a suspect, and a cell that is no hub has one partner.

**No fix was built.** The other hubs could probe too. That would add up to seven probes for each suspect and beat, and a wider cut would still hide a server.
