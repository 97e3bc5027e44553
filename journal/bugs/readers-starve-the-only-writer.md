# Readers starved the only writer

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** Beside 60 clients that read every 300 ms, a writer 20 ms away did 5 writes in 15 s. It now does 224 in 10 s.

**Cause.** Each read after a pause changed the ticket, and a write needed a round trip without one.

**Fix.** Once a write has lacked only the ticket, such reads wait until a write is done.

**Test.** `test_readers_do_not_starve_the_writer`.

**Cost.** Those reads wait for the writer's round trip, or for a second if it has died. A writer that is over a second away can still starve.

**Not taken.** A repeat that needs no ticket can be held up like any try. A ticket that lasts for a time lets a late try land under a quick reader.
