# A reader's unfinished requests ended everybody's calls

**Showed.** By sending 128 MiB of requests that it never finished, a reader had an admin's call reset while that was on its way.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** When buffers ran out, the call that had waited longest was ended, whoever had filled them.

**Fix.** Only calls of the role that holds the most are ended.

**Test.** `test_a_readers_unfinished_requests_cost_no_writer_its_call`.
