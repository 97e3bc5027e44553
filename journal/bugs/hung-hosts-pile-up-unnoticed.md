# Hosts that hung were neither named nor replaced

**Showed.** Three of the pod map's five hosts hung, one after another, while `doctor` said that all was well. Then the pod could not be changed. Groups collected hung members too.
A disk that hung in its syncs counted as a vote, stayed in the pod map's log, was chosen as a spare again and again, and held a recovery up.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only a request for a grant showed either, and while leaders stay nobody makes one.

**Fix.** A process's probe now needs the host's CPU, and a host says when its disk hangs (`SyncWatch`). Either makes the memory stuck, also through a relay. One rule, `why_absent`, then serves
status, spares, takeovers and the pod map. A member that is stuck is replaced after `replace_after_ms`, even if it still takes writes. A recovery reads a disk that hangs as it does a full one.

**Test.** `HungMemories`, `HungDisk`, `HungHost.AnswersNoProbeAndKeepsTheConnectionGoing`, `SyncingDisk.HangsOnlyIfItIsFarSlowerThanItHasBeen`.

**Cost.** A field each in a host's info, a relay's answer and a server's status. A disk whose syncs suddenly take over 3 s counts as hung until the first has ended.
