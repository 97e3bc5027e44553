# Full disks hide a last record whose majority does not answer

**Showed.** A staged test found it. Memories 0, 1 and 2 of five decide a record R. All disks fill, 0 stops, and the leader changes. R reads as UNAVAILABLE until there is room, or 0 is back.

**Cause.** The four that answer cannot show that R won.

**Fix.** The memories are not the only witnesses. Since 0.4.0 whoever has reported a record has a [watermark](../watermarks.md) that names it, and so do the leader's cell-mates.
A reader that the memories leave in doubt now asks every process, and takes R if a watermark names it. So does a backup. That needs no room at all, and works on disks that fail too.
Each process also writes its watermarks within 5 s of a group's last record, in place, so a later restart of them all forgets nothing.

**Cost.** One inquiry, of 250 ms at most, each time that the memories leave the last record in doubt.

**Still open** if every process that knew has forgotten it, as when all die within those seconds. **Then no fix exists while the disks take no write.** Take a second run, in which R reached only 1 and 2 before its leader died. The four memories hold the same bytes in both, so a reader must give the same answer.
Let that be R. In the second run the reader then dies, the hosts restart, 1 and 2 stay away, and 0 returns with room for all. A takeover hears 0, 3 and 4, which have no trace of R or of the read, and decides the instance again.
So R can be reported only after a write to 3 or 4 that lasts, and UNAVAILABLE is the only safe answer until then.

Two ways to narrow it were weighed, and not built:

| Option | Why not |
|---|---|
| Room in reserve for writing R again | It helps on a disk that is full, but not on one that fails or copies on write. A record can be as large as a checkpoint, in every group, and each takeover needs a key and a record more. The [reserve](../full-disks.md#stopping) is written once, by a stop. This would be a second journal, which every start must read |
| A word from R's leader, in the hosts' RAM | It costs a write for each record, and is lost if the leader dies just after its report, or if the hosts restart |

The reserve was then tried in the staged test, with stores that say that they are full and yet take some writes:

| They take | R is read |
|---|---|
| Keys and buffers | No. Nor is it any longer where its majority answers: the grants succeed, so the ballot does not become a reader, and it gives up its rewrite for lack of room |
| Keys and buffers, and the ballot goes on | No. The members that lack R are behind in their logs, and a record follows its log |
| Writes to logs too, and the ballot goes on | Yes |

So a reserve mends it only if it takes every kind of write, and as much as a member lags. A host cannot tell those from a leader's new records, which would use it up, and leave a new last record in the same plight.
That takes a new kind of grant, or leaders that stop while there is room, which those of 0.2.0 do not. Either changes how every pod behaves as its disks fill, to save one record from being late. It was not built.

**Test.** `FullDisks.LeaveTheLastSealReadableThoughOneOfItsBareMajorityIsDown` and `test_a_last_record_on_full_disks_outlasts_one_of_its_bare_majority_and_every_process`, and for what is open `full-disks-hide-a-last-record-without-its-majority`.
