# A table called back after it had been destroyed

**Showed.** A C++ table that was dropped in its own `on_tenure` read freed memory. `KeepAlive::leave()` from `is_healthy` joined its own thread, and so did their Python twins.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each went on as if no callback could end it.

**Fix.** The table's callback is shared with the loop that calls it, which stops once the table is gone. `KeepAlive`'s thread shares its state, and is not waited for by itself.

**Test.** `PrimariesTest.MayBeDestroyedByItsOwnCallback`, `KeepAliveTest.ItMayBeDestroyedFromIsHealthy` and `test_a_table_may_be_closed_by_its_own_callback`.
