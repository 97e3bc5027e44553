# Whose clock makes a tick

**Problem.** A seal is for ever, and a leader sealed by its own wall clock, corrected by the median of the other *processes*. Two reviews
broke that with a single clock that was an hour ahead: once by leaving the step in place for a minute, until it was believed, and once by
starting that process alone. The pod sealed the hour, and then decided nothing for an hour, while `status` said that all was well.

The correction had grown four rules (believe a step after 60 s, prove a correction for 16 timeouts, break ties, ignore samples after a stall).
Each mended one case. The class is that *processes* are the wrong voters: the pod is meant to run with one of them, and one clock has no majority.
Memories are there whenever anything can be decided at all.

| Option | |
|---|---|
| Mend the race in the correction | Leaves the lone process, which has nobody to compare with |
| At each tick, ask a majority of memories for their time, and then seal | Uses no clock of the process at all. But it puts a round trip before every seal, and on a link with 20 ms of jitter that is a tenth of the epoch. Not built |
| **Every reply bears its host's time,** carried forward by the monotonic clock | Built. It costs 9 bytes a reply and no operation. `AgreedTime` went, with its four rules |

A reading gives an interval: the host looked at its clock between the request and the reply. We keep the highest lower bound that no later
reading contradicts. So a reply that has waited sets nothing back, a clock that is stepped either way is followed at the next reply, and errors are
on the late side. A reading lapses after about two seconds, which bounds what a monotonic clock that runs fast or jumps can do.

## When the log is ahead

If most clocks *were* ahead, no protocol can know, and the future gets sealed. Afterwards the group must not wait for it.

| Option | |
|---|---|
| Record an offset in the log, and keep the pod's time ahead for ever | Every client that reckons epochs from its own clock is wrong for ever |
| Decide only values at once, and seal nothing | Watchers see nothing settle, and a 64-tick horizon fills in 13 s |
| **An epoch also ticks two epochs' time after the last one settled** | Built. It has no state and no mode. If the last seal was not early, this one cannot be, so it is safe to have on always. The clocks catch up after twice their error |

The same rule once carried a group whose answering memories have no majority for the tick, such as three of which one is behind.
It fell behind without limit, and now [keeps its pace by dead reckoning](bugs/one-slow-clock-stops-moves-and-tables.md).

Groups that are ahead keep their own pace, so their epochs may differ by a few. `Status` gives the furthest as `pod_time_unix_ns`.

## Wrong guesses

- We first let the slow pace apply after a recovery too. But a recovery writes off by the *latest* clock that it can find, so one fast clock would have
  moved the next seal forward. Written-off epochs are waited for, unless the log was ahead before the loss.
- "A step's time is no later than any reply that it takes" was false: a step waits a few microseconds for the rest of a volley, and a pause just there
  would have made a host seem seconds ahead. Found by reading, not by a test.

## What clients do about wrong clocks

`coming_epoch(shard)` asks the pod. It goes by the clocks of the shard's own group, whichever server is asked. Without a shard it goes by those of most cells, or by the log that is furthest ahead. While two groups are over 64 ticks apart, no one epoch suits both.
Only a leader knows how far its log has come, so it waits for one, for up to two timeouts or a second. For a group that is down for longer it goes by the clocks.
After a recovery it is the first epoch that was not given up. At first that is further off than a proposal may be, so it waits, as a rule for up to five ticks. The proposal then waits for the other 64, unless it is `at_once`.

A watch can ask for `skip_unchanged`, since [a leap of 30 days cost 13 million messages](bugs/running-watches-crawl-through-a-leap.md).
