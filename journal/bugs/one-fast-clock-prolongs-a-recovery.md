# One fast clock keeps a recovered group down for longer

**Showed.** One memory host, which was no member, was 30 s ahead. The group answered 44 s after its recovery, and not 14. Meanwhile `status` called it ok.

**Found by** the promise check, in seed 320103.

**Cause.** A recovery writes epochs off by the latest clock that answers, up to a minute ahead, so that it decides none again. Nothing showed a group that waits those epochs out.

**Fix.** `status` and `doctor` now name the wait, and `doctor` says how long it lasts.

The wait itself was left open at first. A recovery hears the same from one clock that is 30 s ahead as from seven that a power cut has set back by 30 s, if the survivors' records are that old.
To pass that clock over would then decide lost epochs again. To refuse until it is set right would stop the group for longer than the wait does.

But a process that has seen the group decide, and has run on since, can tell the two apart by its monotonic clock. If it shows that the pod's time has not gone back, the recovery now passes over as many fast clocks
as could not have made an epoch tick, counting every silent memory among them. Where no process has run on, nothing can tell, and the latest clock counts as before.

**Test.** `Loss.IsNoLongerForOneFastClockIfTheOthersHaveKeptTime`, `Loss.IsCountedFromTheOneClockThatHasNotBeenSetBack` and `Diagnosis.TellsALogThatIsAheadFromOneThatWasRecovered`.

**Cost.** None.
