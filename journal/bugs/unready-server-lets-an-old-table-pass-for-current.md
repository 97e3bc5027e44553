# A server that was not ready let an old table pass for current

**Showed.** Two ways, each with a table whose callback was too slow.

- A client was opened at a server that had lost its links to the memories. Its table answered while 12 s behind.
- Such a server had kept a time that was 10 s ahead. Tables at *other* servers answered while 9 s behind.

**Found by** a separate review of the clients.

**Cause.** The server told no time, but measured `ahead` and `behind_ms` by one. So a new client could give a backlog no age, and any client took a standby's `behind_ms` at face value.

**Fix.** Every ping tells the time that it was measured by, as `guessed_time_unix_ns` if the server is not ready. The libraries then treat it like a server in a cell whose clocks may be wrong.
A guess never sets a client's time back behind the last that was sure. The field is new because clients of 0.2.0 take the time from any server.

**Cost.** One field in `Ping`. `pod_time()` may be a guess. A server of 0.2.0 that is not ready still tells no time.

**Test.** `PrimariesTest.GoesByTheGuessOfAServerThatHasNoTime`, `PrimariesTest.LetsNoGuessSetTheTimeBack`, `test_a_guess_excuses_no_lag_by_the_right_time_and_does_not_set_that_back`, `test_a_client_that_is_opened_at_a_server_that_is_not_ready_has_a_time`.
