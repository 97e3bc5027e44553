# A returning cell was taken over twice

**Showed.** When a dark cell came back, a rescuer took its groups, and a member took them again eight timeouts later. The transcript `dark_cell.txt` had been recorded with that.

**Found by** a model's reading of the tests that 0.4.0 changed.

**Cause.** Once the members answered, the rescuer ranked behind them, and the time in the dark counted as its wait. So it campaigned at the very moment of the first member.

**Fix.** A visitor that finds others ranked above it, and has seen no claim come and go, leaves them one timeout.

**Test.** `Script.dark_cell`, which has one takeover again.

**Cost.** One timeout more where the members are present and unable.
