# A server that a cut hid from its cell and from the next was condemned

**Showed.** In a pod of four cells it was found dead, though two cells heard it.

**Found by** a model's reading of the indirect probes at d9f2a862.

**Cause.** Only the leader of the next cell probed a cell's suspects.

**Fix.** So does every leader that has the row from the judge itself, while it has fewer than eight suspects to probe. The limit keeps a mass fault from costing more.

**Test.** `CutFromSome.SparesAServerThatNeitherItsCellNorTheNextHears`.

**Cost.** A probe from each partner for each suspect and beat.

**Left.** In a pod of over eight cells, a cell's only partner may be its hub. A server that is cut from its own cell, the next and the hub is still condemned, since asking every leader would cost too much.
