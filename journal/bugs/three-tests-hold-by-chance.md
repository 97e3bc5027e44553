# Three tests held by chance

**Found by** CI, at 9977b0ae.

| Test | Cause | Fix |
|---|---|---|
| `StoredMeaning.OfRandomLogsIsWhatItWas`, under Clang | Two arguments of one call each drew a random number | They are drawn in GCC's order. The digest is the same |
| `test_connections_take_turns_at_having_their_requests_parsed` | By reading, it sent its bytes before `SIGSTOP` had reached every thread | It waits until they have stopped |
| `test_it_changes_the_pod_and_its_table_follows` | The library tried three servers, and so reported the refusal as `UNAVAILABLE` | It checks the verdict that the library was told. A second reading found that asking again was looser |
