# One restart counted as three

**Showed.** The simulator found it, on seed 773400. All clocks had been ahead and were right again, and all processes but one restarted.
Some shards got three new tokens on the same server. The third had to wait for a tick, and came 400 ms after the restart.

**Cause.** Stamps never fall, so the old runs' were still in the future. A new run stamps by its clock until it hears of that.
A leader heard of the new run, then of the old one from the survivor, and then of the new one again. It took each change for a restart.

**Fix.** A run is *contested* if its stamp is in the future, and it displaces a live run whose stamp is not. For up to a timeout it is no reason for a failover.
Its sign is still taken and passed on, since that is how the new run learns what it must outdo. Watches go by the sign at once, so a new run hears of no old token.

**Cost.** A process that restarts within the timeout, under a clock that has leapt ahead, gets its new tokens up to a timeout later.

**Test.** `FutureStamps.DoNotMakeOneRestartCountAsThree`.
