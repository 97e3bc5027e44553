# When a proposal may be refused

Since 0.3.0 a refusal is written in the log after all, within a limit, because what this page leaves open [was met](bugs/refused-try-wins-later.md). The rest is how 0.2.0 did it.

The API says that a proposal is always safe to repeat, and that a refused one never wins. Both held alone and not together. A
process refused by its own map and clock, and never looked at the instance. So a value that had won was `REFUSED` on the second
try if its server was drained in between, and the libraries repeat calls without telling anyone.

An earlier try can be in three places: decided, held by the leader for its tick, or still on its way there.

| Option | Decided | Held | On its way | Price |
|---|---|---|---|---|
| Read the instance first | Right | Wrong | Wrong | One confirmed read |
| Always wait for the decision | Right | Right | Right, but impossible for a far epoch | A caller who names the wrong server hears so only once the epoch is lost to it |
| Write each refusal in the log | Right | Right | Right | A kind of record that any writer can make without limit |
| **Read first, and wait unless no try can have been taken** (chosen) | Right | Right | Right, unless the cause ends meanwhile | One confirmed read, and a wait for shards whose candidates an operator has set |

No try can have been taken if the shard still has the candidates that it was born with, by a map as new as the leader's. Otherwise the process proposes
"no primary", which every seal passes over, and is told the decision like any proposer. The leader needed no new kind of question.

"Over 64 ticks away" is now said by the leader alone, once it has confirmed that it leads. What it holds can only come nearer, and
no other process's clock has a say.

The leader's word was not enough: the fabric may repeat a query, and a copy that came once the epoch was near won after the first had been
refused. So a process that thinks an epoch too far asks first with a read, and sends the proposal only if the leader disagrees. One that
has sent the proposal answers `UNAVAILABLE` if the leader finds it too far.

What is left: a try sits in a paused process, its repeat is refused, the epoch comes within 64 ticks or the server is made a
candidate, and the process wakes. No server can tell that from a caller who sends the same value again later, which must be
allowed to win. Only the caller knows that it has a try unanswered. So the libraries, when they have had to repeat a call,
report its refusals as `UNAVAILABLE`.

A drain was never among the API's reasons to refuse. A proposal at once for a drained server now waits for the tick and is passed over.

I first meant to wait always, since that is the shortest rule. It would have made "change the proposal" useless advice.

## The rules in 0.4.0

- A server that is not among the candidates that the shard was born with, is refused at once, unless the call has other entries for that group that wait for the tick.
- If anybody has set the shard's candidates, the proposed server may have been one a moment ago, when an earlier try came. The call then waits for the epoch's decision, and is
  `DECIDED` if that is its value. A proposal `at_once` for a drained server waits in the same way, and the seal passes it over. The other entries of such a call are decided at once all the same.
- A group keeps up to 65,536 refusals until their epochs settle. A proposal whose refusal it cannot keep waits for the decision.
- A recovery or a restore gives up every epoch for which it may have lost a refusal. That is why a far epoch is `UNAVAILABLE`, and not refused.
- A proposal that lacks `lost_through` is not refused where [a shard waits after a loss](../docs/recovery.md#when-sets-go-back). It is passed over, also if it is `at_once`, and hears the epoch's decision.
- When the libraries have had to repeat a call, they report its refusals as `UNAVAILABLE`: an earlier try may lie in a paused process, and outlast a refusal that a recovery loses.
