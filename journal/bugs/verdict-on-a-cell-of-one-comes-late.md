# The verdict on a cell of one server comes late

**Open.** It is a delay, and no wrong answer. No test stages it yet.

**Showed.** `--kind races`, seed 941311221 at 4e677a79 and at d737b2ed: "shard 0 in epoch 195 has no live primary, but 8".

**What happens.** Server 8 of nine is alone in its cell. It dies whole, along with every process but 6, just after a cut of memory links. Process 6 finds its seven cell-mates silent within 39 ms.
It goes to the other cell again and again, and leaves without a finding. If the run is made to go on, it calls server 8 unreachable 937 ms after the death, at a timeout of 40 ms.
Here the shard had no live candidate, so only its value was late.

**Cause.** Not proven. `Rescue::may_judge` holds a mere visitor's findings back for `Pace::hearsay`, which would fit. Why the last process did not rank first for that cell is not known.
