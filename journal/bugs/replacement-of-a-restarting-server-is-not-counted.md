# The replacement of a server that was restarting was not counted

**Showed.** Two of five servers awaited their swaps. A third replacement was accepted while that server rebooted. It came back, all three were swapped, and every log had lost its majority.

**Found by** a separate review of the latest fixes.

**Cause.** [The check](replacements-together-take-the-majority.md) took down for gone. The map replicas could also gain awaited servers after it had been made.

**Fix.** Every awaited server counts, up or down. A replacement is refused only if one of those still runs, so `tenure server undrain` always clears the way for a dead one. No awaited server becomes a map replica.

**Test.** `ChangesTest.AServerThatIsDownCountsAmongTheAwaitedAndStaysReplaceable` and `ChangesTest.NoServerBecomesAMapReplicaWhileItsSwapIsAwaited`.

**Cost.** If a server dies while others of its cell await planned swaps, one of those may have to be called off first. Servers that are all down can still be replaced in any number, since the pod cannot tell them from dead ones.
