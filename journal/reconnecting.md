# Finding a peer again

The failure timeout is some tens of milliseconds, and TCP's own timers start at 200 ms for a lost
packet and 1 s for a lost SYN, and then double. A machine that loses power sends no reset, so a link
to it looks open. Left to TCP, a machine that came back would stay unused for seconds, and then get
everything that had been sent to it meanwhile.

Figures are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, on loopback.

## Noticing silence

| Option | Why not, or why |
|---|---|
| `TCP_USER_TIMEOUT` | It is checked when the retransmission timer fires, so no sooner than 200 ms on most kernels |
| Our own acknowledgements or pings | More wake-ups, which are the fabric's main cost. And they cannot tell a paused program, whose link is fine, from a dead machine |
| **Ask the kernel** (`TCP_INFO`) when sending, at most every 40 ms | Chosen. An idle link costs nothing, and a paused peer's kernel still acknowledges |

Only the last was built. After 120 ms and four round trips without an acknowledgement the link is
reset, which also discards what it had not delivered.

## Dialling

A short timeout on `connect` finds a returning machine quickly, but never reaches one whose round
trip is longer than the timeout. A long one waits for the kernel's next SYN. So a dialer keeps two
attempts: a patient one for 2 s, and an eager one that is made afresh about every 30 ms.

`fabric_test --gtest_filter='SilentMachine.*' --gtest_output=xml` drops all of a peer's packets, lets
them through again 1.1 s after its link was given up, and records how long the next message takes:

| Attempts | Five runs, ms |
|---|---|
| Patient only (`kEagerPatience` raised to 25 s) | 906, 907, 909, 907, 907 |
| Patient and eager | 21, 20, 20, 20, 14 |

## Lost packets

Since Linux 6.15 a socket may lower its least retransmission timeout. We ask for 20 ms. With 1% of
packets dropped by nftables in a network namespace, and `fabric_benchmark heartbeats --tcp
--servers 8 --seconds 6` (last in d925a2c; one run each, 32,000 operations):

| Least timeout | p99 | Worst |
|---|---|---|
| 200 ms, the default | 12 ms | 229 ms |
| 20 ms | 12 ms | 60 ms |

We expected the p99 to move, and it did not. It is one heartbeat period either way, most likely
because the next heartbeat reveals the loss. The option matters for what remains, and there it is
the difference between more than an epoch and less. Debian 12's own kernel does not have it.

## Old frames

A paused program finds its buffers full when it resumes. To drop what is old it must know a frame's
age, and the stamp is on another machine's clock. Trusting the stamp for peers on loopback was the
first idea, but a tunnel or a sidecar proxy makes a distant peer look local, and then every frame
could look old for ever. So each link remembers the quickest journey that it has seen, arrival minus
stamp, and calls a frame old if it took 1 s longer. That needs no common clock.

Replies are exempt. A host on a slow disk may rightly take more than a second, and would otherwise
never be heard. But a reply goes only over the link on which its request came, so that it cannot
reach a later life of the process.

## Backing off

On a congested network these rules made things worse ([real-machines.md](real-machines.md)). A peer that has been silent for long is now
dialled afresh less often, down to every 100 ms, and a link that falls silent again within 5 s of the last gets twice as long. This went
in with [rare beats](rare-beats.md), after which that network was not congested, so we do not know what it is worth by itself.
