# Processes aborted when no thread could be started

**Showed.** Under a limit on tasks, the death of one memory made every process of its cell abort.

**Found by** a model's review of failed system calls at 4e677a79.

**Cause.** `KeptFile`, `AddressBook`, `ExitWatch` and both daemons' stops started threads as they needed them, and did not catch the failure. Nor did `Client::open` and `KeepAlive::start`.

**Fix.** All of them use `start_thread`, which returns an error. A kept file and a stop are then done on the caller's thread, a look-up and the exit watch are tried again later, and the library reports it.
Threads that wait from the start would have added three to each of a thousand processes on one machine.

**Test.** `server-no_threads`.

**Cost.** While no thread can be had, a slow disk holds a process up at each new pod map, and names are not looked up anew.
