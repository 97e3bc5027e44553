# A memory that gave no read counted as whole

**Showed.** A memory whose log failed every read, and took every write, was whole for `doctor` and for `server replace`.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The scrub wrote each unreadable segment again, and a gap that is filled is no gap.

**Fix.** From a read of the scrub that fails until one that succeeds, the memory is not whole, and the status says that it cannot read its log.

**Test.** `Copies.AMemoryThatTakesWritesAndGivesNoReadIsNeverWhole`.
