# A large pod keeps its network congested

**Mended in the simulator for a network with room for twice the calm traffic. Open below that, and not tried on separate machines.**

[One scheduler](../packet-scheduler.md) has since replaced the congestion mode that is described here, and the calm traffic is less than half of what it was.

**Found by** a model's runs of [1,000 servers on 250 VMs](../real-machines-redesign.md#1000-servers-keep-their-network-congested), which never came out of their start.

**Cause.** Loss looks like deaths. A process that cannot read its board takes itself for the last of its cell, so all of them speak for a cell, go to the rescue and tend the map.
Every suspicion and every new claim is news, and rounds go out a millisecond apart. Besides, an attach that was lost stayed overdue for three timeouts, and drew a dozen more.

These are the packets that the loops of 320 servers sent in 20 ms at d9f2a862, under a fixed loss. Pulses add up to 5,760.

| Loss | 0 | 1% | 10% | All |
|---|---|---|---|---|
| Packets | 513 | 1,044 | 8,506 | 25,992 |

**Fix.** An attach that a later answer has overtaken is lost, and draws no more. And one judgement, `Congestion`, makes a process [hold back](../../docs/failover.md#a-congested-network) while it has no steady path at all.
Deaths and cuts leave some path steady, so a lone survivor or a hub with dead memories is not slowed.

Each row adds to those above it. The network has room for twice the calm traffic, pulses included, after an outage of a second.

| Change | Packets of a loop in 20 ms | Does it clear? |
|---|---|---|
| None. Pulses were allowed for as a constant | 140 | No |
| Silent memories and relays are asked less often | 180 to 240 | No. More got through, and that made more news |
| Rounds once in a timeout, fewer probes and visits | 85 | No, nor with three times the room |
| No greetings, and fewer reads of the board | 45 to 75 | No. Every process was still looking at the map |
| Only the one on duty looks at the map; fewer reads and probes still | 50 | With three times the room. With twice, all brakes came off at once, and it relapsed |
| The brakes come off later, and cell by cell | | **Yes:** 128 servers in 1 s, and 320 in 4.5 s |

So twice is near the limit for 320 servers. We did not simulate 1,000. The relays' back-off of the second row was not kept.

**Test.** `NarrowNetwork.*` and `Attaches.*`.

**Cost.** Only pods of over 64 servers hold back. For up to 1.5 s after a process's paths have recovered, its verdicts take up to four timeouts, and each hop of news through it takes up to one more.
The same holds for as long as its own link loses much. `thousand` is [no slower](overload-feeds-itself.md#in-050).

**Still open.** The script's test, `DISABLED_CongestedNetwork`, is unchanged. It counts no pulses, which are 92% of the calm traffic, so its network has only 8% to spare.
A loss of 1% already fills that, long before any process could tell it from bad luck.
