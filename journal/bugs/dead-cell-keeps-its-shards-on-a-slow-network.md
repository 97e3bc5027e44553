# A dead cell kept its shards on a slow network

**Showed.** Memories answered in over a third of the timeout, and a cell lost its power. Its servers stayed primaries in the other cell's groups.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Only a judge that was prompt in some cell could find another dark.

**Fix.** A slow judge may too, once the cell's memories have been out of reach for `Pace::slow_answers`. The test is `Judgements.ReachADeadCellOnASlowNetwork`.
A process that no memory answers within the timeout still judges nobody.

**Cost.** On such a network the verdict takes two timeouts more than on a prompt one.
