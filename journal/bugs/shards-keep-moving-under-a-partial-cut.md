# Shards kept moving under a partial cut

**Showed.** While a cut of one way or of many pairs lasted, live servers were found dead and alive in turn, and some shards failed over again and again.

**Found by** `pileups` seeds 921000177 and 921000127, once [rounds](../rounds.md) had replaced gossip.

**Cause.** A verdict needs a timeout without a sign from anywhere. Gossip answered each suspicion with a new sign within that time. Rounds tell a follower of one only every 12 timeouts.
So a judge that was cut from a cell-mate, board and messages alike, condemned it a timeout after each row that revived it.
The cut of one way was the same for a rescuer, and [went with `CutFromACell.*`](../one-rule-for-leading.md#wrong-guesses).

**Fix.** A judge that has condemned a cell-mate twice, and has not heard it itself since before the first, only suspects it, until there has been no news for `oldest_row`.
A suspicion that has lasted three refreshes changes its row's hashes, so it travels as a verdict does, and the accused answers in time.

**Wrong guesses.** The cut of many pairs was run with 12 seeds, each at another moment. Ten failed, and each had about 220 verdicts in 30 s.

| Rule | Failed | Why |
|---|---|---|
| The judge calls it alive meanwhile | 9 | In a calm, no row carries a sign of a process that its own cell cannot hear |
| It suspects it, and no more | 1 | A suspicion is no news for followers, and only a follower reached the accused |
| A lasting suspicion is news too | 0, also of 24 | No verdict came after the first four seconds |

Those three held the verdict back once others had heard the process a timeout later than the judge had. That delayed real failovers in `WildClocks.*` and `DaemonSeeds.*`, so verdicts are counted instead.

**A second rule.** With pulses, 6 of 30 seeds still failed: a judge that others' signs usually reached in time gave its two verdicts many seconds into the cut.
It now also holds back once others have heard the process half a second after its own first suspicion. None of the 30 then failed.

**Cost.** If such a process then dies, that judge finds it after up to 21 timeouts. Each judge's first two verdicts after the cut may still be wrong, and move shards.

[A simpler rule](shard-keeps-a-dead-primary-after-wrong-clocks.md) and [indirect probes](cut-between-two-cells-takes-healthy-servers-shards-in-a-third.md) have since replaced both rules.

**Tests.** `PartialCut.*`, `LaterPartialCut.*`.
They run only in the simulator: a cut of the lab's real pods parts the servers into two sides, and cannot leave a way round.
