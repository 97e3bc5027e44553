# `undrain` waited too little, or for the dead

**Showed.** It returned while the server's memory was down, so a rolling restart could go on until a majority was. And where it called off the replacement of a dead server, as refusals advise, it waited for ten minutes and exited with 1.

**Found by** reading the command against its documents.

**Cause.** It waited for the process, always, and for nothing else.

**Fix.** It waits until the memory votes in its groups too. A server that is down while its removal or replacement is called off is only named.

**Cost.** One more `Status`. The undrain of a server with a dead disk is decided, and exits with 1.

**Test.** `test_an_undrain_waits_until_the_memory_is_back_too`, `test_an_undrain_that_calls_off_a_replacement_waits_for_no_dead_server`.
