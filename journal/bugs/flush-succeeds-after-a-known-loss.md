# A flush succeeds though the gateway knows that writes were lost

**Found by** a model's review of the design at 9247dd15.

**Showed.** Reads and writes of a volume that had gone back got I/O errors, and a flush still said that all completed writes were durable.

**Cause.** A flush has nothing to sync, so it always succeeded.

**Fix.** It fails once the gateway has found the loss.

**Test.** `test_a_flush_fails_once_writes_are_known_to_be_lost` in `tests/block/test_limits.py`.
