# A move seemed not to finish

**Showed.** `zones` seed 960153145 at 54c72496, and 72000218 later: "a change is not finished: group 10 is moving".

**Found by** sweeps of the simulator.

**Cause.** The checker, and not the pod. Six groups moved one after another, and each replaced five members at two or three beats apiece. With a beat of 50 ms and a timeout of 80 that is 850 ms a group, and the 60 timeouts ran out 46 ms after the last member of the sixth had changed. No move stood still.

**Fix.** Each group that arrives in another cell adds 21 beats to the deadline, once. A move that stalls adds nothing, and one that goes back and forth adds no more.

**Test.** None that needs no seed. A growth, the removal of two cells and a change of zones all finished within the old limit.

**Cost.** None in the product.
