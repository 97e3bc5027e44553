# A short stall made daemons on Serve late

**Showed.** A stall of a machine for half of the timeout took its healthy daemon's shards.

**Found by** a model's test of failovers at 4e677a79.

**Cause.** A prompt request waits for the Node's next step, and is then dated by its age. That conversion took off every pause, also one that came after the request.

**Fix.** It uses `Clock::instant_of_past`, which allows for when the last pause came.

**Test.** `DaemonMonitorTest.APauseAfterARequestThatWasYetToBeTakenIsNoSilence`.

**Cost.** None.
