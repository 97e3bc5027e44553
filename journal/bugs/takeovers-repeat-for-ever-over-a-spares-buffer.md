# Takeovers were repeated for ever over a spare's buffer

**Showed.** The one entry that a log lacked lay in a spare's buffer. The group took 250 ballots a second, never led, and could not be recovered.

**Found by** the separate reviews of 0.2.0.

**Cause.** The pre-vote reads the whole cell, and so could complete the log. The takeover read only the members, and could not.

**Fix.** The plan carries that finding to the takeover. The newest record names the entry by its checksum, so no grant is needed to trust it.

**Test.** `SpareTail`, in `tests/consensus/spare_tail_test.cc`.
