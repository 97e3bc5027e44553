# Bytes that were held back kept a modest call waiting

**Showed.** One reader's connection sent the last bytes of 400 large requests together. A writer's proposal of 7,500 entries then waited over a second. A separate review of the [fix to the largest calls](largest-calls-hold-up-the-api.md) found it.

**Cause.** Each request that had come in parts took its own place in the loop's queue of backlogs. Other connections' long reads and requests waited behind them all.

**Fix.** A connection keeps those requests itself, and has one place in that queue for them. The proposal now waits 0.04 s.

**Test.** `test_connections_take_turns_at_having_their_requests_parsed`.

**Cost.** None.

**Left.** A separate review of this fix found that [400 connections still did so](many-connections-keep-a-modest-call-waiting.md).
