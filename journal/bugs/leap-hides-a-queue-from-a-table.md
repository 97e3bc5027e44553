# A leap of the clocks hid a link's queue from a table

**Showed.** Pings [waited in a queue](table-on-a-queued-link-passes-for-current.md), and the pod's clocks leapt ahead. From then on the client's idea of the time was behind by the length of the queue, so a table that was as far behind passed for current.

**Found by** a separate review of [the limits](../limits.md), which had it as one without a fix.

**Cause.** A time that was later than expected was taken for a reply that had waited less. The client cannot tell that from a leap, but the server can.

**Fix.** A ping gives the process's uptime, which never leaps. Both libraries date the reply by that, for each server by itself.

**Test.** `PrimariesTest.GoesByATimeWhoseLeapsLatePingsDoNotHide`, `test_late_pings_do_not_hide_a_leap_of_the_pods_time`.

**Cost.** A field in the API. A client that knows the time takes it from another server only with that one's second reply, since the first may have waited for its connection. A server of 0.2.0 is dated as before.
