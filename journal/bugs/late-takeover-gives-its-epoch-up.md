# A late takeover gave its epoch up

**Showed.** `thousand` missed the epoch at its fault in nearly every run, by over 100 ms, though the takeovers often ended 40 ms before that epoch was over.

**Cause.** A new leader holds its first seal while any server is in doubt, but not beyond three quarters of the epoch. One that began too late for that mark took the epoch for lost, and held the seal for its full time.

**Fix.** If the epoch can still be kept, such a leader holds the seal only for the round trip that prompt proposers need.

**Test.** `SealHold.CostsNoEpochWhereATakeoverEndsLateInIt`. Before the fix its epoch took 277 ms.

**Cost.** After such a takeover, a proposal whose server is late loses its turn, as it already did after an earlier one. In `thousand`, moves on time were 97.6 to 99.3%, against 97.8 to 99.6%.
A takeover that ends in the epoch's last round trip still misses it, and in [most runs](../liveness-misses.md) one does.
