# What is left of old copies, and of a false `tenure resume`

**Showed.** An instance is decided twice when most disks are old copies. A dropped copy serves again after a false `resume`.

**Found by** a model's reading of the known issues at 4e677a79.

**Cause.** In both, only what was lost knew better.

**Fix.** Each is narrowed, and the rest has none.

- Watermarks [now outlast a power cut](recovery-after-fast-clocks-decides-an-epoch-again.md). So old copies of every `memory_dir` are refused even after a false vouch, and with `rollbacks = 1`, if one `process_dir` of the cell is newer by 5 s.
- `resume` [no longer overlooks sets](resume-after-begin-overlooks-created-shards.md). Its word names added shards and replaced machines, and says what a false one costs.

| One run | The other, which looks the same | So |
|---|---|---|
| Every machine returns from a power cut as it was | Every machine is an old image, with its `process_dir` | No byte in reach differs. To refuse in both is never to resume |
| A process that is silent knows no more than the cell does | It knows of a later record, and will answer after any given wait | To wait for every process breaks promise 4 |
| The pod never grew, and the operator counts its servers rightly | It grew, the new servers are all off, and the operator leaves them out | Only the operator's records differ |
| No set changed in the lost epochs, and no shard was added | A shard got its first set then, or was added and got one | The pod asks, and refuses if any set that it has shows that storage changes them. Beyond that it can only believe the word, or never name a primary |

**Test.** `test_a_process_that_has_restarted_still_exposes_old_copies`.

**Cost.** None beyond those two fixes.
