# A stand-in as unkind as a card

## The problem

Every check ran on our own memory host, so each rule that we had got wrong about the hardware was wrong in the checks too. A trial with libibverbs on Linux's
Soft-RoCE found five. The worst was that a read of no bytes is not checked against its key (InfiniBand's rule C9-88), and that was how a leader confirmed that it
still led. With that rule in the stand-in, 14 of 10,000 seeds gave a stale read. We had written that nothing above the fabric would change.

## Options

We weighed these by argument, and built only the chosen ones.

| The rule | Chosen | Not chosen |
|---|---|---|
| An empty read is not checked | Confirm with one byte | A write, which would wait for the disk |
| A refusal breaks its connection | Two connections to a place, one for heartbeats and one for all groups | One, on which a deposed leader would fall silent and lose its shards. Or one for each group, when connections are what a card is short of |
| No short reads | Regions of fixed size that read as zeros | A length to be read first, which is one more round trip in every takeover |
| Keys come round after 256 grants | The host retires the window | Trusting that no write is 256 grants old. A paused process can hold one for any time |
| Only the host's CPU grants | A probe on the groups' connection | Heartbeats alone, which such a host answers |

The first and the fourth have planted bugs, `kConfirmWithNoBytes` and `kKeysComeRound`. So that keys run out in a run of a second, seeds also draw windows of a few keys.

## What went wrong on the way

**Groups share a connection, and so each other's refusals.** We took that to cost only a new grant. But a process that takes over eight groups, and loses a duel for one,
has its reads for the others flushed. A takeover asked each memory only once, so it was left waiting for the one member that was dead, until that timed out. One run of
`LostBoard` missed two epochs so. Now a memory that gave the grant is asked again at once, and a flushed read without a guard is posted once more. The rule of one
request is there so that two lives of a process cannot both win a ballot. It still holds: only a memory that granted the first request, in the same incarnation, gets a second.

**A hung host was "catching up" for ever,** and was the best spare for ever. Random faults end too soon to show that, so it took a script.

**The first probe went with every attach,** and one that was not answered marked the host. At a loss of 2% `status` soon blamed a sound host, and each lost
probe brought more attaches, and so more probes. Now there is one a second at most while they are answered, and it takes three in a row.

## Checking real verbs

`check-card` has ten rules that the protocol needs and three that it is only ready for. [All hold on Soft-RoCE](reports/soft-roce.txt), and with `--never-revoke` seven of the ten fail.
It runs under QEMU without KVM, so that it needs no module in the machine's own kernel. libfabric's software providers would have needed no virtual machine, but there a write in flight lands after its
revocation, which is the one thing that the protocol cannot bear.

Nothing has run on a real card, and [the stand-in is still kinder than one](cards.md#what-a-fabric-over-verbs-would-take) in six ways.

## What a fabric over verbs would take

| Here | With verbs |
|---|---|
| A place | Two reliable-connection queue pairs. The handshake stays, to exchange their numbers |
| `Read`, `Write` | RDMA READ and WRITE. A request is a chain of work requests, with a fence before a write that follows a read |
| `Grant`, `Attach`, `Reconnect` | A message to a small agent on the memory's machine. For a grant it checks that the key has risen, and binds the space's window again |
| A guard's incarnation and key | The window's `rkey`. Windows are of type 1, whose keys hold on any connection, as a relay and a reconnection need. A retired one is kept, bound to no bytes, until the agent restarts |
| The board and mail slots | A window for each place |
| Eviction of silent accessors | The agent cannot see one-sided operations, so it must watch the board |
| Messages, signals | SEND over a reliable connection, and unreliable datagrams |

The stand-in is still kinder than a card in these ways, and each is real work:

- **A grant and the reads under it** travel in one request. A card needs the new `rkey` first, which is one more round trip in a takeover.
- **Sequence numbers** are checked by the host. A queue pair keeps its own order, but nothing orders two of them. So a relay would have to check the numbers, and a grant
  could not pass from one relay to another.
- **Every reply** carries the host's incarnation, highest key and time, and its info is always fresh, even while it hangs. A card returns only bytes: these would be
  read from a page that the agent keeps, and a hung agent's clock would stand still.
- **The witness** is advanced by the host at every write. Regions must instead lie in memory that outlives the agent, whose survival is then the witness, and
  `durability = "disk"` needs persistent memory and a flush after each write.
- **The log** has no practical end and registered memory has, so its tail is registered, and older history is read through the agent.
- **Authentication** of one-sided traffic must come from the network, such as IPsec offload.
