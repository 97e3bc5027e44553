# No verdict came while every memory answered later than the timeout

**Showed.** Epochs settled, and dead primaries kept their shards for good. In `standoffs` seed 107 a dead cell also got no rescuer, since the first rank was cut off and each other left too soon.

**Found by** a model's test of liveness at 4e677a79, and a sweep.

**Cause.** Such a process counted as blind. A blind visitor's turn was over before its second pre-vote, and the first had begun before any memory answered.

**Fix.** After a second of late answers a judge goes by them, and gives a verdict after a further second of silence and an ignored probe. A visitor stays while the memories answer and it campaigns, for 40 timeouts at most.

**Test.** `Judgements.ComeThoughEveryMemoryAnswersLaterThanTheTimeout`, `LateMemories.GiveTheNextRankTimeToRescueTheirCell`.

**Cost.** None on a network that keeps the timeout.
