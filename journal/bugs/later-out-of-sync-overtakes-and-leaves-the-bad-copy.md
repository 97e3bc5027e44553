# A later OutOfSync overtook an earlier one

**Found by** a model's test of the clients at 54c72496.

**Showed.** A daemon gave up its own copy, and then the other. The set kept only the first. Where both requests waited together, neither did anything.

**Cause.** A refused request waited apart while later ones went ahead. Requests that waited together were merged, with no order.

**Fix.** Those that wait go with every later one, and keep their ids. For each set they apply in order, and only the one that would empty it is passed over.
The leader's check of a drop demanded that every named server leave, which would have refused this for ever. It now allows some of them.

**Test.** `Served.ALaterOutOfSyncDoesNotOvertakeOneThatThePodRefusesForNow` and `Served.OfTwoOutOfSyncsOnlyTheOneThatWouldEmptyASetIsPassedOver`.

**Cost.** A drop that the pod refuses holds up later drops from the same set.
