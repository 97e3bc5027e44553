# A refusal dies with its disks and its leader

[Mended since](far-refusal-is-lost.md), by the first way in the table below.

**Showed.** As [before](recovery-forgets-a-refusal.md), but the processes restarted too.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Nothing that is left knows of the refusal.

**Fix.** **Open,** and there is none. It concerns only far epochs: a recovery writes off every epoch for which a near proposal can have been refused. Take a healthy pod, any epoch that is beyond what its recovery will write off, and two runs:

1. A proposal for that epoch comes, and is answered. Every machine that has learnt of it is then lost, and the group is recovered. When the epoch is near, the proposal comes again.
2. The same, but that the proposal comes only the second time.

After the loss every disk and process is the same in both, and so is the call. In run 2 it is a timely proposal for a live candidate, and must win (D10). So it wins in run 1, and the first answer must not have been `REFUSED` (D6).
But the API has that answer for a far epoch, and in a healthy pod no other is true: not `UNAVAILABLE` (D8), and not `DECIDED`, since a recovery could then write off no finite number of epochs. The numbers are [those of the promise check](../../tests/promise-check/promises.md).
The epoch was any, so closing some epochs after a loss does not help. No place to keep the refusal does either, since a recovery must work from blank disks, and a restore from a backup that is older. So one of three things would have to go:

| Give up | How | Why not |
|---|---|---|
| That a far epoch is `REFUSED` | Answer `UNAVAILABLE`, which promises nothing. We tried it: one condition in `Referee::has_room_for_refusals` | It ends the bug, and breaks D8 in every healthy pod. A client with a wrong clock would hear that its proposal may yet win, and repeat it at one server after another. Five tests of `Refusals` failed |
| That a timely proposal can win after a loss | Close to all who do not repeat `lost_through` every epoch that may have been refused | That is any epoch, so no client of 0.2.0 could ever move a shard again |
| That a recovery can go on without any who knew | Refuse only once every member has the record, or note each far epoch in the pod map | One dead memory would make far proposals `UNAVAILABLE`, or any writer could change the map at each tick. And all disks can be lost |

To keep refusals in the leader's `process_dir` too would pass the test as it is staged, and mend little: the leader's machine is likely to be among those that lost their disks.

No try of a call that one of our libraries has reported `REFUSED` can come again: they report that only of a call that they sent once. So the bug needs a caller that itself repeats a refused value,
or a client of its own whose earlier try is held up through a recovery. `tenure recover` says so before it asks.

**Test.** `tests/defects/refusal-dies-with-its-disks-and-its-leader`, which is expected to fail.
