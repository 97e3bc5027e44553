# A process crashed if a host died while a hole was searched

**Showed.** The last host was killed while `tenure recover` read past a hole, and the process ended with SIGSEGV.

**Found by** a model's test of the log at 4e677a79.

**Cause.** Each place at which an entry may start was fetched from the last one's callback. Once every source is silent a fetch calls back at once, so the stack grew with each record.
With fewer records the search ended, and what it could not read passed for absent.

**Fix.** A callback that comes at once returns to a loop. The search also names the memories that fell silent. A recovery then counts them as unreadable, a read and a backup are unavailable,
and the scrub tries again. A backup's job now also stays until every callback that points to it has run: a change of members could have answered and freed it first.

**Test.** `ReadBeyond.NamesAHostThatDiesBeforeAnyNumberOfEntries`.

**Cost.** None.
