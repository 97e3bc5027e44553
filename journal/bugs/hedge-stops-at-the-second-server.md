# A hedge stops at the second server

**How it showed.** `test_closed_ports.py` failed on a crowded machine, and in 6 of 24 runs side by side. In five of those a library's call had an entry that stayed `UNAVAILABLE`.

**Cause.** Under load a server had no way to either of two cells. The client asked one more server, which reached only one of them.

**Fix.** In both libraries, what a hedge leaves open goes on to another server, for as long as each helps with some. An outage is still not multiplied, since a hedge that helps with nothing is the last.
The sixth run failed in its set-up, where a server still had a way. The test now waits for that to end. Then 24 of 24 passed.
