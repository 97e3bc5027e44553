# A woken cell tells the blank daemon of a tenure

**Open.** [The fix for a cell that was cut off](cut-cell-names-a-blank-machine.md) does not cover it.

**Found by** a model's test of the operator's tools at 6fba9d4d, and again at 468b167d: in 1 run of 12, and in 4 of 8 during an announced restart.

**Showed.** A primary died and was replaced by force while its group's cell was frozen. When the cell woke, the blank machine's daemon heard `GAINED` with a fresh token. The other copy took over an epoch later. No lost write was shown.

**Cause,** by reading. The first seal keeps a primary that is only doubtful, and renews its tenures for a waiting watch, which does not say from which machine it comes.

**Left to try.** Name the machine in that watch, and hold it until the roster has followed that map. Keep a newer machine dead during an announced restart too.
