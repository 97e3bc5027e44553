# A slow clock keeps a group behind after an outage

**Showed.** A group with three memories up, one of whose clocks is behind, stays as far behind as it was without a leader. Beyond 64 epochs it takes no proposal for the pod's coming epoch, if other groups are on time.

**Cause.** Its leader cannot tell that from two clocks that are ahead, and `coming_epoch()` is one number for the pod.

**Fix.** **Open.** To pass over a clock that is behind the log, or to count the clocks of spares or processes, would each let a minority of the group's hosts seal the future. What is left is a coming epoch for each group, in both libraries. It ends when a spare has replaced a dead memory, or the clock is set right.

**Test.** `DISABLED_HeldBackGroup.*`.
