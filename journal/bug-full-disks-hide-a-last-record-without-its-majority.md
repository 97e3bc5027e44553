# Full disks hide a last record whose majority does not answer

**Showed.** A staged test found it. Memories 0, 1 and 2 of five decide a record R. All disks fill, 0 stops, and the leader changes. R reads as UNAVAILABLE until there is room, or 0 is back.

**Cause.** The four that answer cannot show that R won.

**Fix.** **Open, and none exists while the disks take no write.** Take a second run, in which R reached only 1 and 2 before its leader died. The four memories hold the same bytes in both, so a reader must give the same answer.
Let that be R. In the second run the reader then dies, the hosts restart, 1 and 2 stay away, and 0 returns with room for all. A takeover hears 0, 3 and 4, which have no trace of R or of the read, and decides the instance again.
So R can be reported only after a write to 3 or 4 that lasts, and UNAVAILABLE is the only safe answer until then.

Two ways to narrow it were weighed, and not built:

| Option | Why not |
|---|---|
| Room in reserve for writing R again | It helps on a disk that is full, but not on one that fails or copies on write. A record can be as large as a checkpoint, in every group, and each takeover needs a key and a record more. The [reserve](full-disks.md#stopping) is written once, by a stop. This would be a second journal, which every start must read |
| A word from R's leader, in the hosts' RAM | It costs a write for each record, and is lost if the leader dies just after its report, or if the hosts restart |

**Test.** `full-disks-hide-a-last-record-without-its-majority`.
