# The refill of an old copy left no trace

**Showed.** Four groups went on after all their memories had been put back from old copies. That is right if [their leader had refilled one](old-copies-test-raced-with-a-refill.md), and a broken promise if not. No log said which.

**Found by** the promise check, in seeds 851002 and 931002.

**Cause.** A leader treats a memory that has gone back like any other that lags.

**Fix.** It logs `event=memory_went_back` when a memory lacks a record that it had acknowledged to that ballot. A group that goes on among old copies without that line now fails the checks.

The refill itself stays. It gives the copy every decision, so nothing is decided twice, whereas a refusal would make an operator give up epochs that the pod still has.

**Test.** `LeaderTest.SaysThatItRefillsAMemoryOnlyIfThatHasGoneBack`, `test_a_leader_that_wakes_among_old_copies_refuses_or_loses_nothing`, and the act `leaders_among_old_copies`.

**Cost.** A line in the log for each group of a memory that comes back old or empty.

**A false sighting.** In seed 951005 of the promise check, four groups went on without that line. The logs of that run show programs built from d52a506d, which did not have the event yet: it appears nowhere in them, even for disks that came back empty.
