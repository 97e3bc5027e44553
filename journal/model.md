# Checking the protocol with a model

*Partly superseded. The rule that all members must answer after a power cut was replaced by [the restart-rollback quorum](power-cuts.md).*

The simulator runs the real code on random schedules. Some traps need five or six things to happen in one
order, and random schedules may never get there. So [`spec/`](../spec/README.md) searches a small model
exhaustively. Figures are from a busy 32-core Intel Xeon 2.6 GHz VM, Debian 12, Spin 6.5.2.

## It found a hole in resuming without witnesses

The first rule was: if *all* members answer a takeover, each as itself or as an heir, then the heirs stand
in, and majorities decide as usual. It was meant to be safe unless a majority of disks was rolled back.
One is enough (`spec/check long-rollback --trail deciding_hears_all` prints such a run):

1. Ballot 3 takes and reads memory A.
2. A loses power, and comes back as an heir from an old copy. It has forgotten ballot 3.
3. Ballot 2 takes all of A, B and C, and so may count the heir.
4. Ballot 3 takes and reads B. With its old answer from A, that is a majority.
5. Ballot 2 decides a record on A and C. Ballot 3 takes C, and decides another on B and C.

Hearing all at the takeover shows the past, but a promise that the heir forgot is about the future. Asking
all only for the record that is written again does not help: steps 4 and 5 can follow it. The rule is now
the same for taking over and for deciding: **a quorum is a majority as themselves, or every member as itself
or as an heir.** It costs nothing that matters, since the first thing a resumed leader does is to admit the
heirs. The hole was noticed while writing down what a quorum is for the model, and Spin then confirmed both
the hole and the mend.

## Wrong guesses

- **That a takeover's unguarded read would break agreement at once.** Our first variant did, in 5,378
  states, but only because it also let the deposed reader *write*. With that mended, 3 ballots and 2
  positions (11 million states) never even proposed a wrong value: a reader that has lost its grant misses a
  record, but cannot then decide. With 4 ballots Spin found a wrong proposal after 30 million states. So
  that guard is tested against `nothing_missed`, the invariant that it really keeps. A refutation is
  worth little until its trail has been read, which is why `spec/check` prints trails as sentences.
- **That each of the four majorities around a change of members would be needed for agreement with two
  ballots.** The old set at a takeover matters only with three: the change must have lost to a rival first.
  Without the new set when deciding, agreement held in all 1.6 million states, and it is `storage` that breaks.

## Keeping it small

One configuration with every fault is far out of reach, so there are ten, each aimed at one mechanism.

| Choice | States before | After |
|---|---|---|
| Read both buffers in one step, except in the configuration about reads (3 ballots) | 4.2 million | 2.6 million |
| At most 2 leaders alive at once (the same) | 2.6 million | 1.7 million |
| Wipe the first server rather than any, since they are alike, and read in one step | 2.2 million | 0.5 million |
| Write to a spare server only once it is named in a change, except in `long-move` | 3.2 million | 0.8 million |

There are no channels. Under a grant, operations take effect in order or not at all, so a late operation is
just a step taken late. The one exception, a write that outlives its grant while the same ballot regains
the memory, is kept explicitly.
