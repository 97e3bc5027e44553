# A paused daemon holds a volume that has no processes

**Found by** a model's test of the clients at 6b0a3bfc.

**Shows.** With timeouts of 100 ms, a write takes 5.1 s, though an interim primary serves after 1.3 s.

**Cause.** A gateway gives a try up early only if its table changes, and that names nobody throughout.

**Open.** Untried: give a guessed home a short deadline that doubles.

**Test.** `tests/defects/paused-daemon-holds-a-volume-without-processes`, which is expected to fail.
