# A slow clock kept a group behind after an outage

**Showed.** A group with three memories up, one of whose clocks was behind, stayed as far behind as it had been without a leader. Beyond 64 epochs it took no proposal for the pod's coming epoch, if other groups were on time.
An attempt to break [an earlier fix](bug-one-slow-clock-stops-moves-and-tables.md) found it.

**Cause.** Its leader cannot tell that from two clocks that are ahead, and `coming_epoch()` is one number for the pod.

**Fix.** An epoch that another group has sealed has ticked. So a leader that is held back asks other groups in turn (`TimeCheck`), and reckons on from their time. It never goes beyond most of its own members' clocks that answer.
If no other group is on time, `coming_epoch()` allows for the lag, as before.
To pass over a clock that is behind the log, or to count the clocks of spares or processes, would have let clocks that are a minority in every group seal the future.

**Test.** `HeldBackGroup.*`, in `tests/sim/wrong_clocks_test.cc`.

**Cost.** One request in eight timeouts from a process that is held back. If most of another group's clocks are ahead, and two of this one's three that answer, this one seals early too.
No rule that catches up can avoid that, since it looks the same from everywhere.
