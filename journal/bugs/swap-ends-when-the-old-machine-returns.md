# A replaced server's old machine passed for the blank one

**Showed.** A server that had once begun blank was replaced while it was down. Its old machine came back, the wait for the swap ended, and a primary added it to a set.
After the real swap, the blank machine became that shard's primary.

**Found by** a separate review of the operator's tools.

**Cause.** The map noted the old incarnation only if the cell's leader had seen it since its own start. Otherwise any incarnation that had begun blank was taken for the new machine.

**Fix.** A leader's recollection no longer counts. If the old memory is up, the map notes its incarnation, as before. If not, the wait ends only for a host whose present start found no files,
and which got its first request after the replacement. The host measures that age by its monotonic clock.

**Test.** `ReplacedUnseen.*`.

**Cost.** A field in a host's info, one in a server's status, and a time for each swap in the map. If the old memory was down, and the new host is restarted before the pod has seen it,
or runs 0.2.0, it takes `tenure server undrain` to end the wait.
