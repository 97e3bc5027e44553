# A queued change on `Serve` added a blank machine

**Found by** a model's test of the clients at d9f2a862.

**Showed.** A library held a change while its stream was broken, and sent it after the server that it added had been replaced.

**Cause, fix, test and cost.** It was dated by its arrival, so they are those of [a repeated change](repeated-change-adds-a-blank-machine.md).
