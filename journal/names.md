# Names

**The problem.** A separate review counted 113 coined terms in the code and the documents. There was no glossary, and "failure detector" appeared nowhere. Each name had seemed apt
to whoever had just written the class: a desk held proposals, a courier carried messages, a scribe wrote to disk. But a reader had to learn every one, and could look up none of them.
Some words also had several meanings. A *ticket* was four things, and a *ledger*, a *stand-in* and *holdings* were two or three each.

| Option | For | Against |
|---|---|---|
| Keep the names, and add a glossary | No change to the code, and the journal stays readable as it is | A glossary of 113 terms is the problem, written down |
| Rename in the documents only | Quick | A reader who went on to the code would need both vocabularies |
| **Rename everywhere, and keep a word only for an idea of our own** | A reader who knows Raft, SWIM or FoundationDB knows most of the names already | It touches hundreds of files, and older entries need the table below. The new names are longer |

This was settled by argument, and nothing was measured. [The glossary](../docs/glossary.md) has the 40 terms that are left. The API, the bytes on disk and on the wire, and the flags did not change.
One public name of the C++ client did: `Options::second_opinion` is now `hedge_timeout`.

**What stayed.** *Seal*, *board*, *witness*, *heir*, *vouch* and *rescue* name things for which we know no usual word. Plain words that say what they mean, such as *finding*, *patience* and *stopwatch*, stayed too.

**Two names are only near.** Raft's pre-vote asks other processes, whereas ours reads the memories. It has the same purpose, which is that a process that could not win disturbs nobody.
Raft's read index is a position in the log, whereas ours is the number of the round that confirms the leader.

**What went wrong.** A script did the renaming, and it could not tell a noun from a verb. It left "an group state", "pre-votes the memories" and a function called `subscription_by_slice`, all of which compiled.
So every comment that it had touched was read again.

## Old words and new

| Where | Older entries say | Now |
|---|---|---|
| Consensus | survey, mandate, caution | pre-vote, takeover plan, past failures |
| | ticket | read index |
| | seat, seats | replica progress, progress tracker |
| | landmark | checkpoint reference |
| | shunned | excluded |
| Liveness | roster, attendance, sweep | membership view, the failure detector's view of the board, probe |
| | pulse | beat |
| | speaker | the cell's leader |
| | hub, herald, roll call, head start, embargo | gone, with [the old liveness layer](failure-detector.md) |
| | stand, line | campaign, succession order |
| | guardian, ward | a cell's successor on the ring, and its predecessor |
| | stand-in, visitor (for a cell) | proxy |
| Leading | station, office, desk | cell state, group state, request queue |
| | mission, copyist | rescued cell, log exporter |
| Calls | front, asker, courier | splitter, router, batcher |
| | question, inquiry, errand | request, incoming request, relayed operation |
| | exchange, order, page | fan-out cache, subscription, cache entry |
| | census, objection | cell status request, refusal reason |
| | allowance, respite, arrears | quota, back-off, queue delay |
| The pod map | atlas, steward, keeper | map cache, reconciler, map replica |
| | motion | map proposal |
| Fabric and server | scribe | flusher |
| | bell, volley | doorbell, burst |
| | ticket (of a signal), ticket (of a call) | cookie, handle |
| | haste | priority |
| | testimony, remains | witness state, offline regions |
| | leap (of a restored pod) | epoch bump |
| Clients | second opinion, allowance | hedged request, hedge budget |
| | burden, holdings | recent load, owner table |
| Simulator | stage, dice, weather | harness, rng, conditions |
| | saboteur, examiner, prognosis | fault injector, liveness checker, recoverability |
| | chronicle, set book, ledger | log oracle, set oracle, answer checker |
| | holdings, debt, narration | stored log, pending call, trace text |
| Bench | excuses, judges, insides | exemptions, evaluators, internals |
| The job on etcd | settler, front, letter, chooser | controller, frontend, datagram, placer |
