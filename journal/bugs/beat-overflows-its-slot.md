# A beat overflowed its slot

**Showed.** In a cell of 32 groups that had been recovered when the pod was over a year old, two processes with wrong clocks kept deposing each other. A separate review of other fixes found it.

**Cause.** A recovery's round is the pod's age in milliseconds. With 32 of those, a skew and the program's version, a beat passed its 256 bytes. The memories refused it, so whoever claimed every group fell silent on the board.

**Fix.** A beat that would not fit leaves out the program's version, and if need be the skew. Both are only for `status`. Readers keep the version that they last saw of that run.

**Test.** `Beat.FitsItsSlotAtItsLongest`.

**Cost.** A cell-mate that has seen only such beats does not know that process's version, and perhaps not its skew.
