# A returning copy stopped a volume while the pod was away

**Found by** a model's test of the clients at 4e677a79.

**Showed.** The pod had no majority, and a volume served on two copies. When the third came back, every request hung.

**Cause.** The primary changed the set before and after a refill, with the volume's lock held, and gave up when no answer came.

**Fix.** Before a refill it only reads the set, without the lock: any later primary's takeover would have changed it. Afterwards it asks for the new set and goes on serving. The new copy gets every write, and counts towards `least_copies` once the answer has come.

**Test.** `test_a_returning_copy_stops_nothing_while_the_pod_is_away`, with a pod that goes before the refill and during it.

**Cost.** None. A refill changes the set once, and not twice.
