# A stand-in gave way for ever

**Showed.** A cell took no connections, and the next could not reach its memories. The connections of that one's leader came and went every seven timeouts. One call in 40 was answered.

**Found by** a review of [the last fix](stand-in-keeps-the-place-of-a-cell-that-returns.md).

**Cause.** Each new chance of the heir began the stand-in's eight timeouts of absence again.

**Fix.** A stand-in stays for sixteen timeouts between two absences. A chance that comes meanwhile is remembered, and gets the next.

**Test.** `CellWithoutConnections.IsReachedThoughTheNextCannotReachItsMemoriesAndItsLeaderFlaps`.

**Cost.** An heir that becomes able just after one absence waits that much longer for its place. While it flaps, calls wait through a third of the time.
