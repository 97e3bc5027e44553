# A drain takes the history of a full disk

**Open.**

**Found by** a model's attempt to break [the rule on whole members](drain-takes-the-only-whole-member.md) at 468b167d.

**Showed.** The other members had lost their archives. The only whole one was released by `drain --for 0` once its disk was full. So was a whole one that was down, while the other whole one was drained. With the disks changed, old epochs were lost.

**Cause.** `why_history_needs` applies that rule only to members that vote, and for a memory that is down it counts on drained ones.

**Left to try.** Apply it to every member that is up, and count only on servers that are in service.
