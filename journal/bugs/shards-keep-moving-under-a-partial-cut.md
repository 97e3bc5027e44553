# Shards keep moving under a partial cut

**Open, and a regression:** both `PartialCut` tests pass at e640ff7f, before [rounds](../rounds.md). Two of 200 new `pileups` showed it.

A judge that is cut from a cell-mate on both paths condemns it a timeout after each row that revives it. The one-way cut between two cells passes again since ec197559.

[A patch](../alternatives/suspect-after-two-verdicts.patch) for fd4e8882 lets such a judge only suspect, after two verdicts. It passes the simulator's tests and 160 `pileups`.
It has not run on real processes, and a death behind such a cut is then found up to 21 timeouts later by the judges that are cut.
