# A gateway with a larger volume hangs in silence

**Showed.** `bytes` had been raised at a gateway and not at the daemons. A request beyond the old end was never answered, and nothing was logged.

**Cause.** A daemon refused it as it refuses a request at the wrong primary, so the gateway repeated it for ever.

**Fix.** That refusal has a kind of its own, which gives an I/O error and a line in the log. Opening a volume reads no bytes at its very end, so a gateway offers no size that the daemons lack.

**Test.** `test_it_offers_no_volume_that_is_larger_than_the_daemons_have`.
