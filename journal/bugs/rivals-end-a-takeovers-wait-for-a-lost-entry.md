# Rivals cut short a takeover's wait for a lost entry

**Showed.** Seed 1179 of `--kind races`, at 1586d325: two processes took a group over in turn, and neither came to lead. The takeover needed the vote of a lagging memory, and an entry that this lacked, from before the last checkpoint, was lost everywhere.

**Cause.** Such a takeover waits `takeover_limit` for the entry, then tries to do without the holders of the newest record, and only then skips. The wait belonged to the ballot, and a rival deposes a stalled ballot sooner. So it began again each time.
And a process that did get through the wait could challenge nobody, since it gave up before it had found that excluding leaves no quorum.

**Wrong guess.** That a takeover could never skip.

**Fix.** A process's next ballot goes on with the wait, if it adopts a record at the same position. A challenger drops an exclusion that leaves no quorum, as any other candidate does.

**Not chosen.** To skip at once. A memory that is away for a moment may have the entry, and the newest record may be undecided, so that the group can go on without any gap.

**Cost.** None when nothing is lost. The group still stands for one `takeover_limit`, and a process that restarts begins its wait again.

**Test.** `LaggingVoter.*`.
