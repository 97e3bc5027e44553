# A table on a link that queues passed for current

**Showed.** The queue on a table's link grew to 8 s, and nothing was lost. `owner()` went on answering with epochs that were 7 s too old. A client that was short of CPU did the same.
The promise check found it, with seed 94105.

**Cause.** Both libraries dated the time in a ping by its arrival. Pings waited in the same queue as the epochs, so the table's clock fell behind with its news.

**Fix.** The server read its time between the question and the answer. The first estimate takes the earliest such moment, and later pings move it only as far as they prove it wrong.
What a ping says of logs that are ahead or behind is dated by that estimate, and Python now carries it forward as C++ does.

**Test.** `PrimariesTest.GoesByATimeThatLatePingsDoNotSetBack` and `test_late_pings_do_not_set_the_pods_time_back`.

**Cost.** `pod_time()` may be ahead by as long as the quickest ping took to reach its server, and a table says that much sooner that it has stalled.
