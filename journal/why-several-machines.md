# Why this needs several machines

One machine could decide 1.25 million values a second with ease: a seal is a pass over an array. Throughput
is not the reason.

**The decision is needed just when machines are failing.** A primary is chosen so that a shard survives its
server. If the chooser ran on one machine, the fault that takes a rack would sometimes take it too, and then
no shard could fail over at all. A standby does not help by itself: it cannot tell a dead chooser from a slow
one, and two choosers give a shard two primaries.

**A decision must outlive whoever made it.** Storage fences writes by epoch. If a chooser came back having
forgotten epoch 812 and decided it again differently, two servers would hold the same token. So each decision
must be in several racks before anyone is told.

**Ordinary replication has the wrong failure unit.** Raft and ZAB keep each copy behind a process, and need a
majority of those processes. With 5 members and 25 of 48 processes dead at random, a majority is lost in 54%
of faults (hypergeometric), and with 36 dead in 91%. Adding members makes it worse once more than half die.

What we use is that a memory can outlive its process and be reached without it. The majority is then one of
*memories*, and any one process can do the work. That still needs several machines for the memories, and
several for the processes so that one is left; it just no longer needs the same ones to survive.

It is no help when memories die with their processes. If 25 random *servers* lose power, 54% of groups lose
their majority, exactly as etcd would, and they wait. No protocol could do otherwise and keep the promises.
