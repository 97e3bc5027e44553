# A live process was dead for good in containers

**Showed.** Each daemon had a PID namespace of its own. After a memory host was restarted, its running process was held to have exited.

**Found by** a model's test of the real programs at 4e677a79.

**Cause.** The host waited in `pthread_mutex_lock`. When a thread ends there, the kernel marks the mutex if it holds that thread's id, and in two fresh namespaces the ids are often equal.

**Fix.** `ExitWord::await` waits on the futex, and never tries to take the mutex. The test is `ExitWordTest.IsNotMarkedByTheDeathOfAWaiterWithTheHoldersId`.

**Cost.** None.
