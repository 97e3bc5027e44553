# A beat that died with its board

*Superseded by [early failover and one failure detector](../failure-detector.md).*

Figures are from AMD EPYC VMs of 8 cores (`tenure bench scenarios/amnesia.toml`).

`amnesia` had needless failovers in 13 runs of 20 on 8 cores. We had written that they came after all its processes restart, since that is the dramatic fault. The
report names the epoch, and it was always the *first* fault, which kills the memories of one rack half a millisecond after a tick.

48 servers on 8 cores have rare beats, and one board. A process wrote its beat there, had it acknowledged, and went to rest. The memory died before the speaker had read it. The
speaker moved to the next memory, found a beat there that was too old, and called the process dead. The window is about a millisecond in each beat.

| Option | |
|---|---|
| Two boards again | Not built. It doubles the wake-ups that rare beats are there to save, and a rack can take both |
| Call nobody dead until the next beat | Not built. A fault that takes processes and their board together would fail over an epoch later |
| Call nobody dead for three pulses after one's own beat goes unanswered, while the speaker wakes those who are missing (5963168) | 3 real runs of 30 still failed |
| **The same whenever more boards come into use, for any reason. Whoever notices stays awake, and wakes the missing** (d3ba7f0) | 0 of 35 that had only that first fault, and 0 of 15 whole ones |

The first mend passed its script, whose steps all took about the same time. Once the script drew its delays and the phase of the boards' visits, it failed as the real pod did,
and showed three more ways in. It is `LostBoard.CostsOnlyTheDeadTheirShards`. That epoch still settles late, in up to 144 ms.
