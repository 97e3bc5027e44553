# Writer numbers

**The problem.** The block device's gateway guessed whether a write came from a live client. It dated each request by the pauses around it, read `/proc` to see whether a socket had been empty,
told Unix sockets from TCP, and reported its writers to the primary four times a second. Each guess had a twin, in which every program saw the same bytes at the same times and the client was dead.
0.5.0 shipped with two bugs that lost acknowledged writes ([one](bugs/held-write-passes-for-a-turn.md), [the other](bugs/successor-forgotten-after-cut.md)), and two that gave a live client I/O errors
([one](bugs/turn-at-a-stalled-gateway-fails.md), [the other](bugs/standby-that-attaches-in-an-outage-is-shut-out.md)). The first of them had already named the cure, and turned it down because no client could then stand by.

## The rules

A volume has a value `(id, number, sequence, key)`, stored with each copy's version.

1. A connection notes the value when it opens, before its client can send anything. It puts the key of its export's name in place of the volume's.
2. A write names the value that it follows, and is done only if the volume has exactly that. A connection's first write makes it `(own id, number + 1, 1, key)`, and each later one adds 1 to the sequence.
3. If a refusal shows the value that this write would have made, an earlier try was done. The gateway acknowledges it if the bytes are there, and otherwise sends them as the next write.
4. After any other refusal the connection never writes again.
5. A preempt names the key that it replaces, and makes the value `(0, number + 1, 0, new key)`. It has succeeded if the answer has the new key.

`(number, sequence)` only rises, so no value comes twice, and a try can be done at most once. [The manual](../examples/block-device/writing.md#what-is-promised) lists what follows for users.

## The oracle

`tests/block/writer_rules.py` sees only calls and their times. A write has *landed* if it was acknowledged or read.

- Of two landed writes on different connections, one was sent before the other's connection had opened.
- A read gives no write that another, which had landed before the read, must have followed. A write follows every landed write whose connection had opened before it was sent.
- After a preempt has returned, no write lands under an older name, and no block changes by one.
- A write fails only if another connection's may have landed since its own began to open, or another preempt may have come after that of its name.

## A dead client's held first write

D has opened and sent its first write, which is held up. S is the live client.

| Order | Outcome without a preempt |
|---|---|
| S opens after D, and writes. D's write comes | D noted an older number, and fails |
| S opened and wrote before D opened, and writes again. D's write comes | D noted **the present number**, and an older sequence. It fails |
| D's write comes after S has opened, and before S's next write | D's lands. S's write fails, and nothing that was acknowledged is lost. S must open anew and read again |

The design began as "the first write raises the number by compare-and-swap". If that compares only the number, the second row loses S's write, which is the first case of `held-write-passes-for-a-turn` again.
So the sequence is compared too, and that is what makes a standby reopen at its turn. `block-daemon-without-sequence` compares only the number and the key, and the oracle caught it in its first round of faults.

The third row has a twin in which D lives and S is dead, so no rule can favour S. Only someone who knows which client is meant to write can, and a preempt is how they say it.

## Options

| Option | Verdict |
|---|---|
| Keep guessing, and resend farewells | It mends one of the two losses. The other has a twin |
| Raise the number on opening | Every reader would shut the writer out. NBD does not say whether a client means to write |
| Let opening succeed during an outage, and note the value at the first answer | The client may have sent a write and died by then, and another have written. So opening waits |
| Have the primary do a repeated write again | A successor may have noted the value and read the torn block in between, and its first write would succeed though the block has changed. As the next write, the repeat changes the value |
| Have a preempt compare the whole value | A writer that never pauses keeps it out |
| Have a preempt compare nothing | A late try undoes a later preempt |
| Use the number as the key | It can be guessed, and comes again after the copies are put back from snapshots |
| Keep a ticket that each opening changes, and that every write must name | Not built at first. See [the ticket](#the-ticket) |

## Power cuts

One sync makes a write's bytes and its label durable, in no order. Rule 3 handles a label without its bytes. The first design overlooked [bytes without their label](bugs/power-cut-hides-a-dead-clients-write.md), which change the volume under a value that an opener has noted.

| Option | Verdict |
|---|---|
| Sync the label first in every write | Every write pays a second sync |
| After a takeover from a restarted copy, fail the first write of each connection that opened before | Live clients get I/O errors |
| Sync the label first only if an opener may have noted the value that it replaces | Built. That is the first write after an opening, and the first after a takeover, since no copy knows of openings |

Of 40 writes with a read after each, 39 still need one sync. A client that keeps opening the volume can make every write need two. The first write after a failover waits for one more sync, which was not timed.

| Case | Why it holds |
|---|---|
| A later write is torn | Only its own connection holds the value that is left, and it repeats the write |
| Somebody opens after that, and the repeat comes | The opening makes the repeat sync its label first |
| Somebody opens between the label and the bytes | The primary does one request at a time, and a copy answers no fence within a write. So that takes a crash. The bytes then come as the next write, which follows an opening |
| A copy is refilled | It takes bytes under its old label, but the members' versions outrank that. It gets the present label after all its bytes are synced. Only an operator who gives up writes can have it served sooner, and must then preempt |
| A preempt | It has no bytes, so one sync does. The opening that follows it counts like any other |

## What was given up

In 0.5.0 a ticket changed whenever a client attached or read after a pause. A dead gateway's try then failed once a successor had merely *read*. Now that try may land until the successor writes or preempts.
A successor that does neither sees the block change, as any reader beside a writer does. One that writes afterwards gets an I/O error, so it never builds on what it read before.
The same can happen to a single client that reconnects because its gateway died.

A ticket without ages would close that for dead gateways, though not for a dead client at a live gateway, which renews it. It also lets readers starve the writer, which 0.5.0 mended with a timed wait.
That is a second mechanism for a part of what a preempt does in full, so it went.

## The ticket

That loss [was a bug](bugs/dead-clients-try-lands-after-a-read.md), since users had been promised that a late try is not written. So a write now also names the primary's token and its daemon's count of openings.

| Option | Verdict |
|---|---|
| Make each opening a write, which changes the stored value | Nobody could open a volume that has one copy left, and each opening would cost a sync |
| A count at the primary's daemon alone | A try that is held on its way to the next primary lands, though the successor opened at the last one |
| **The count and the token** | Chosen. The daemon checks the count as the write comes, and each copy checks the token against the write's stamp |

Reads pass the writes that wait for a second copy, so an opening has the library turn those away.

A gateway that runs takes the new ticket and sends the write again, as it must beside a reader. It does not if its client has hung up, the write has been held up, and the last opening is newer than the write. That uses a clock, but only to choose between two outcomes that are both allowed.
At first the write did not have to be held up, and [readers then failed orderly clients' writes](bugs/reader-fails-a-leaving-clients-writes.md).

It costs the first write after another's opening, or after a failover, one more trip to the primary and one round of its copies. If the same daemon has a new token, that round has a sync.

## What it cost and saved

A frame grew from 64 to 104 bytes. A write is still one trip to the primary and, [with few exceptions](#power-cuts), one sync of each copy. It no longer sets an extended attribute.
A client that followed another used to write no bytes and wait 250 ms, after asking for its turn for 1.25 s if it might have had a successor. Now its first write is like any other.
A writer's second connection and thread are gone. The example's C++ went from 3,418 lines to 2,970, with the new command.

The files need no migration. 0.5.0 kept a client's id after the version, and zeros after that, which reads as number 0 with no key.

## What was run

| Run | Result |
|---|---|
| `test_rivals.py` for 120 rounds of faults, on seed 7 | 17,397 writes, of which 9,405 were acknowledged, 17,987 reads and 310 preempts. No violation |
| `tests/outside/volumes.py` for 90 s with one and with two least copies | 855 faults, 95,464 blocks written, none wrong and no I/O error |
| The demo with `power`, `kill` and `drain` | 48,000 writes each, none lost or failed |
| A pod and a volume of 0.5.0, stopped and started with the new programs | Every block read back |

Opening now waits for the volume, so a script that attaches to a volume which is down, and only then brings it back, waits for ever. It must open in the background.
