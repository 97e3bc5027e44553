# Keeping strangers out of the fabric

A peer that can open a link can take a permission and write a record, so every promise depends on
who gets one. The formats are in [docs/fabric.md](../docs/fabric.md).

## Links

| Option | Weighed |
|---|---|
| TLS with a pre-shared key | The standard answer for TCP. It covers neither rings nor datagrams, so the other two mechanisms would still be needed beside it |
| Certificates | They would tell servers apart, which a shared secret cannot. But every server may lead every group, so one bad server can break the promises either way |
| **A challenge each way under the pod's secret, then an AEAD for each frame** | Chosen: one handshake for both carriers, and libsodium does all the cryptography |

Only the last was built. It has no forward secrecy, and it is our own composition, which no outside
expert has reviewed. There is no switch to turn it off, so every figure in this journal includes it.

Frames in rings are not signed, since only the two programs that shook hands have the memory. That
is safe only if both ends know that they are on rings. Otherwise a local go-between could pass the
handshake from a Unix socket on to a TCP port, and then write the dialer's ring as it liked. So the
carrier is part of the hello that both ends sign.

## Signals

A signal has no connection to hold a counter. A counter alone fails when the receiver restarts and
forgets it. A timestamp needs the clocks to agree, and then a wrong clock would make a live cell look
dead. So a receiver draws a random *ticket* at each start, and tells it to any member whose signal
lacks it. The first signal to a peer costs one more round trip, and the rest cost nothing.

The test that replays every recorded datagram after each restart found something we had not
foreseen. Replaying a sender's newest signal to a receiver that has just restarted makes the sender
repeat it, exactly as if the original had come late. Not repeating would close that, but would lose
the first signal to every peer that has restarted since we last spoke, which is just when failover
needs it. We kept the repeat. No life of a process gets any signal twice, and a new life can get only
the newest, within a second of its sending. Both limits are tested.

## Cost

`fabric_benchmark keys` (last in d925a2c), both ends together, on a 32-core Intel Xeon 2.6 GHz VM, Debian 12:

| What | CPU |
|---|---|
| A handshake | 3.6 µs |
| A signal of 100 bytes | 0.9 µs |
| A frame over TCP, of 64 bytes | 0.85 µs |
| of 1,200 bytes | 2.5 µs |
| of 40 KiB | 53 µs |
| of 1 MiB | 1,580 µs |
| A frame in a ring | Nothing |

A heartbeat over TCP is two frames and costs about 60 µs of CPU, so authentication is about 3% of it.
For bulk it is felt: each end needs about a core for 1.3 GB/s.
