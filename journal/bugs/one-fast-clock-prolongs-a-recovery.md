# One fast clock keeps a recovered group down for longer

**Showed.** One memory host, which was no member, was 30 s ahead. The group answered 44 s after its recovery, and not 14. Meanwhile `status` called it ok.

**Found by** the promise check, in seed 320103.

**Cause.** A recovery writes epochs off by the latest clock that answers, up to a minute ahead, so that it decides none again. Nothing showed a group that waits those epochs out.

**Fix.** `status` and `doctor` now name the wait, and `doctor` says how long it lasts.
The recovery passes over the memories' own clocks if every process of the pod answers, and has run since it last saw the group decide. Whoever led the lost epochs is then among them, and says how far it went.

**No fix** exists while a process is silent or has restarted. A recovery then hears the same from one clock that is 30 s ahead as from seven that a power cut has set back by 30 s, if the survivors' records are that old.
To pass that clock over would then decide lost epochs again. To refuse until it is set right would stop the group for longer than the wait does.

**Tried.** [A patch](../alternatives/pass-over-fast-clocks.patch) passed a minority of fast clocks over, if some process had run on and seen no clock go back. The group then answered after 14 s.
That proved nothing about other leaders, so it [let an instance be decided twice](recovery-passes-over-the-last-fast-clock.md), and was undone.

**Rejected.** To let `--after-epoch` overrule the clocks. An operator who gives a guess would lose the one sign that makes up for it, to save at most a minute.

**Test.** `Diagnosis.TellsALogThatIsAheadFromOneThatWasRecovered` and `LossBesideAFastClock.*`.

**Cost.** With a clock that is ahead and a silent process, each call of a recovery takes a second longer.
