# A last beat outlives its verdict

**Showed.** Server 6 was cut off, judged dead by its cell, and died 30 ms later. A leader in another cell started after that, and left shard 9 with it.
It still did when the run ended, 150 ms after the last fault at a timeout of 40. Nothing is known to end it while that leader runs and the server stays down.

**Found by** the simulator: `tenure sim --seeds 430060854`, which failed at 1d37cb1a. No other live candidate could take the shard, so it should have had no primary.

**Cause.** Behind the cut the server went on beating. The new leader's only report of it was its last beat, 70 ms later than the one that the verdict names.
The other three live processes held the verdict, and never took that beat. So much was seen in a debugger; the rest is read from the code.
The verdict does not supersede the later beat. The judges take that beat for an echo (`Membership::is_echo`), and keep the verdict's old stamp. And a leader does not judge a cell that has live members.

**Fix.** A judge writes [its cell's row](../rounds.md) again and again, and what the newest row finds stands against any sign that is older than the time of suspicion (`Membership::take_finding`).

**Test.** `VectorTest.AVerdictStandsAgainstALastSignThatItsJudgeHasMissed`. The seed had taken another course before the fix, so it shows nothing either way.
