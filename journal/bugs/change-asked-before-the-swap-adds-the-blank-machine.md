# A change from before the swap added the blank machine

**Found by** a model's test of the operator's tools at d9f2a862.

**Showed.** After `replace`, a primary asked to add the server, whose old machine still answered. The leader paused while the blank machine started, and then decided the change.

**Cause.** A blank machine was dated by the map that named it, though the old one may run until the new one starts.

**Fix.** The map that ends the swap dates it anew. [The rule for repeats](repeated-change-adds-a-blank-machine.md) does the rest.

**Test.** `LastCopies.AChangeOfASetThatIsRepeatedAfterAReplacementAddsNoBlankMachine` and `ReplacedServer.IsInNoSetOnceItsMachineIsBlank`.

**Cost.** Each group looks for the server in its shards once more. So it also leaves those that were drawn between the two maps.
