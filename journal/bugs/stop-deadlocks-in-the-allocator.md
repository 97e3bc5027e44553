# A process took five seconds to stop

**Showed.** When all 96 daemons of a pod were restarted at once, 4 processes ended 5.0 s after their SIGTERM, and the others within 0.1 s. Their shards waited for that long.

**Found by** `tools/time-restart`.

**Cause.** A new thread destroys the log's queue, so that a stuck log cannot hold up the stop. Its first use of the heap was thus to free a large block. The debugger showed it within that one call, waiting for a lock in jemalloc,
and no other thread in the allocator. The library has no symbols here, so the rest is inferred: the arena has hooks of its own, for huge pages, and before jemalloc calls one it sets the thread up, which needs the lock that it holds.

**Fix.** The thread allocates first, by `enter_heap`. `StoppingDeathTest` has the case.
