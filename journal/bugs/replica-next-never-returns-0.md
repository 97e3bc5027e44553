# `tenure_replica_next` never returns 0 on a busy daemon

**Found by** a model's test of load and limits at 9247dd15.

**Showed.** Six daemons with 150,000 shards each took no write for 20 s after a start without any fault. A pod of 48 servers on six cores stayed down after a staggered power cut. Single runs of the loop that the guide prescribes lasted up to 48 s.

**Cause.** The function returned 0 only if the next tick was not yet due. Once a tick took longer than its 10 ms, the next was always due. The user never got back to its sockets, so the reports that would have ended the waits lay unread, and each tick counted them as silence.

**Fix.** A turn, which lasts until the function returns 0, has at most four steps and 4,096 actions, and ends with a tick. The pod's events that arrive during a turn wait for the next step. If work is left, the timer is set anew, so the descriptor wakes a user who waits for levels or for edges.

**Test.** `test_next_returns_0_though_every_answer_brings_more_work` in `tests/clients/test_replica_calls.py`. It counts actions, and uses no clock.
