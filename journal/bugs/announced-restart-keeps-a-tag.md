# A client's tag outlasted an announced restart

**Showed.** With daemons on `Serve`, a shard had its new token after the restart, and still its old tag.

**Found by** a separate review, with the promise check's rule `restart_renews`.

**Cause.** A view that renewed other servers' tenures also put a doubtful server's run on record, and marked its tenures as ended. The seal that began its daemon's run renewed them with their old values, and the marks lapsed.

**Fix.** In an announced restart a view notes only the runs of servers that are surely alive. The test is `AnnouncedRestart.RenewsATenureThoughTheDaemonsRunBeginsWhileItsServerIsDoubtful`.
