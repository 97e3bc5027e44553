# The pod itself chose a value that it had refused

**Showed.** A proposal with tag 0 was `REFUSED` ahead of its epoch. A creation or a list then gave the shard to that server, with tag 0, and the repeat heard `DECIDED`.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** A refusal binds proposals, and the pod's own choices have tag 0 too.

**Fix.** A proposal with tag 0 is refused only by its epoch's seal, and [then for good](refused-proposal-is-later-told-that-it-won.md).
The first script needed the refusal before the tick, so it can no longer tell. `test_the_pod_never_chooses_a_refused_value_itself` stages both of its cases on a real pod, and also reads the instance.
It fails at 54c72496. `Outsider.WithTagZeroIsRefusedOnlyOnceThePodCannotChooseItEither` is its twin in the simulator.

**Left aside.** Going on to say `REFUSED`, while reads give that very value, would have passed the script and misled the caller. Holding the list or the birth back would let any writer delay them by 64 ticks.

**Cost.** Such a caller waits for the tick. Any other tag is refused as promptly as before.
