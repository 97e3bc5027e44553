# A proposer that nobody awaited lost its turn

**Showed.** The leader fell at the tick, and the asking process ran late. Its timely proposal was passed over if the leader's word of it had been lost, or if the group then had no leader for over a second.

**Found by** a separate review of [the fix for mass faults](late-proposer-loses-its-turn-in-a-mass-fault.md).

**Cause.** A successor could not tell no word from lost word. And a call that gave up took its proposals with it, so that nobody sent them again.

**Fix.** A leader numbers those messages, and its beats say how many it has sent. Beats travel through memory, and outlast it. A successor that has missed one waits for all, like one that was never told.
To repeat the word would not have helped across a cut. To wait for all at every takeover would hold each seal until a paused leader is found dead.

A process keeps asking for a proposal whose call has given up after its tick. `UNAVAILABLE` has always meant that it may yet win. A new leader now waits after an outage too, and its failovers wait with it, so that they are not dated back.

**Test.** `LateProposer.*`.

**Cost.** A field in a beat, and two in the message. After lost word or an outage, one seal is up to three beats late, or a timeout if some process is late. After an outage so are the failovers.
A process keeps 4 MiB of such proposals, or 4,096 small requests, and drops later ones. Once it has found a group without a leader for a second, it answers proposals for the next tick `UNAVAILABLE` at once, and never sends them.
