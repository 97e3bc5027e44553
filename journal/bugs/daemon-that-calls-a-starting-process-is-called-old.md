# A daemon that called a starting process was told to stop

**Showed.** In about one start in a hundred, a server's only daemon heard that a newer run had called, and stopped for good.

**Found by** a separate review of the clients.

**Cause.** The kept order of runs was queued as an ordinary task, and `KeepAlive` goes ahead of those. The list then replaced the one that had the new run.

**Fix.** It is the first task of the queue that goes ahead.

**Test.** `test_a_run_that_calls_as_its_process_starts_is_not_taken_for_old`.

**Cost.** None.
