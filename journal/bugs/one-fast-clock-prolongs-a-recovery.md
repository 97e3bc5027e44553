# One fast clock keeps a recovered group down for longer

**Showed.** One memory host, which was no member, was 30 s ahead. The group answered 44 s after its recovery, and not 14. Meanwhile `status` called it ok.

**Found by** the promise check, in seed 320103.

**Cause.** A recovery writes epochs off by the latest clock that answers, up to a minute ahead, so that it decides none again. Nothing showed a group that waits those epochs out.

**Fix.** `status` and `doctor` now name the wait, and `doctor` says how long it lasts.

**Open:** the wait itself. A recovery hears the same from one clock that is 30 s ahead as from seven that a power cut has set back by 30 s, if the survivors' records are that old.
To pass that clock over would then decide lost epochs again. To refuse until it is set right would stop the group for longer than the wait does.

**Tried.** [A patch](../alternatives/pass-over-fast-clocks.patch) passed a minority of fast clocks over, if some process had run on and seen no clock go back. The group then answered after 14 s.
But it [let an instance be decided twice](recovery-passes-over-the-last-fast-clock.md), and was undone.

**Test.** `Diagnosis.TellsALogThatIsAheadFromOneThatWasRecovered`, and `tests/defects/one-fast-clock-prolongs-a-recovery`, which is expected to fail.
