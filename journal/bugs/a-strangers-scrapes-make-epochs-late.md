# A stranger's scrapes made epochs late

**Showed.** With 5 million sets, a loop on `/metrics` took reads from 2 ms to 40, and an epoch came 326 ms late.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** Each scrape has the Node's thread pass over every set, and the next could follow at once.

**Fix.** The next look waits 50 times as long as the last one took, up to 4 s. Keeping the page for a second would have given a scrape figures that are older than itself.
A reader's `Status` makes the same pass, so a process rests 1 ms for each 10,000 shards between two.

**Test.** `test_scrapes_get_a_small_share_of_a_leaders_thread`.

**Cost.** A scrape or a `Status` that closely follows another waits, for up to a second in such a pod.
