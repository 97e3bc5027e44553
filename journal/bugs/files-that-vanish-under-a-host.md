# A host voted on files that it no longer had

A separate review deleted `journal` under three of five running hosts. They went on syncing the nameless file, `doctor` said that all was well, and a clean restart made a
decided value unreadable. Only logs were looked at, and only by their count of links, which misses a file or a folder that is moved.

| What is gone or replaced | Noticed | Then |
|---|---|---|
| The journal | By its inode and length, before and after each append, and so before a sync counts | It is written anew from RAM, as after a failed sync |
| The folder | Before a journal is written anew | No change is taken until it is back |
| A log | Each second, by its inode, its length and its label | A loss, as before. Once that is mended the journal is written anew, or a restart would find the log damaged |
| The witness | Every 100 ms | It is copied into a new file, which is mapped at the same address. This is also the answer to logind's `RemoveIPC` |

A journal is not written into a folder that has taken the old one's place. If the disk was only unmounted, it would come back as an old copy that the host itself had made.
The cost is two `stat` and four `fstat` calls for each batch, beside two syncs. It was not measured.

## An old journal at a start

The first idea was to allow a log's stamp to be one ahead of the journal. But the stamp rises with every try, and a full disk tries four times a second, so sound disks would have looked old.
The label now also records the last stamp that a synced journal named. A journal that names a lower one is old. That shows any journal from before the last start or compaction.
One from since then is an old copy like any other, which the witness or `rollbacks` covers.

## Wrong guesses

- The first look at a log's label was a plain read. Two tests of hung reads then hung, since it held up every sync. It now reads only what is cached.
- Writing the journal anew as soon as a log is lost would throw away the journal's own copy of the newest entries. It waits until the log is mended.

The tests are in `tests/disk/disturbed_test.cc`.

## Separate review

Under load, it deleted every `ram_dir`, copied old journals over three of five in place and old logs over a fourth, and deleted the fifth's journal and then 40 witnesses. After a kill every memory kept its incarnation, and all 4,150 instances read the same.
Journals from after the last compaction, on two of five, were found old with a witness. Without one the group lost nothing. A reading of the witness's move found no view of a saved change that outlives it, in either thread.
