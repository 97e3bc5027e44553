# A torn write gave the only writer I/O errors

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A power cut kept a write's version without its bytes. That write failed, and so did 30 more at ten a second. 0.4.0 repeated it.

**Cause.** The gateway took one more write with other bytes for another client's, and failed all writes until a pause.

**Fix.** [The last writer's id](dead-client-takes-its-successors-write-for-its-own.md) shows that the write was its own, so it sends it again. The flag that failed later writes is gone.

**Test.** `test_a_write_whose_bytes_a_power_cut_took_is_repeated`.

**Cost.** None of its own.
