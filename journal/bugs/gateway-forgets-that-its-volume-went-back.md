# A gateway forgot that its volume had gone back

**Found by** a model's test of the clients at 54c72496.

**Showed.** Every disk was put back to a snapshot. The gateway gave I/O errors, until another client had written as often as was lost. It then served the old bytes.

**Cause.** It compared two counts afresh at each request.

**Fix.** It remembers the loss until it stops. A primary also tells the count that its tenure began with, so a gateway that was idle meanwhile sees the loss too.

**Test.** `test_later_writes_do_not_hide_that_a_volume_went_back`.

**Cost.** The gateway must be started again, even if the right files are put back.

**Left.** A gateway that stays idle until the count is made up and the primary has changed again cannot tell. That would take a list of past tenures in each file.
