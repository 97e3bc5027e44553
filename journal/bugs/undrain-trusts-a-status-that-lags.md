# `undrain` trusted a status that lags

**Showed.** In a rolling restart, a memory host did not start again. `undrain` exited with 0, and the next server's restart took the majority.

**Found by** a separate review that attacked the wait of `undrain`.

**Cause.** A status shows a memory as up for three timeouts after it has stopped.

**Fix.** It believes only a status from that much later, as `server replace` does.

**Test.** `test_an_undrain_is_not_misled_by_a_status_that_lags`.

**Cost.** `undrain` takes four timeouts and two epochs at least. With three, the test failed on a crowded machine, where the memory showed as down just after the command had ended. A process that is later still can mislead it yet.
