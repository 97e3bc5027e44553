# A leader called an epoch the newest after a reader had reported the next

**Showed.** A sweep of new `clocks` seeds: "shard 3 in epoch 65 read as in force after epoch 66 was". No value changed, and the clocks had no part in it.

**Cause.** The leader's seal reached a majority, an acknowledgement was lost, and the leader was paused. Two of the three disks then filled. Another process got no grant there,
so it only read, found the seal on a majority, and reported it. The old leader woke with its grants intact, confirmed, and answered from a table that lacked the seal.
A confirmation shows that nobody has *decided* more, and that was taken to mean that nobody has *reported* more.

**Fix.** A confirmation also waits for the change that was in flight when its round began. Checkpoints and changes of members report nothing, and are not waited for.

**Rejected.**

- A reader that never reports the newest record would make the last epoch that clients were told unreadable for as long as the disks are full.
- A host could revoke the old grant when it refuses a new one. The old leader would take another as soon as there is room, and confirm before its record is synced.

**Cost.** A read that needs a confirmation, and arrives while a change is being written, waits for that write: one sync at most, as a rule. This has not been measured.

**Test.** `ReaderOverFullDisks.*`, which stages it without a seed, with the guard and without.

**Separate review.** This was read, and the full disks were not staged on real processes. The review looked for a round that waits for ever. The next decision ends the wait, a record that is posted later does not renew it, and only one round runs at a time.
Reads under load through twelve power cuts of real memories were all right.
