# Tests failed while the host stalled

**Showed.** In one run of CI at 6d565a32, the machine's host withheld up to 73% of its CPU, and a memory operation took up to 7 s. These failed, and had passed half an hour before:

- `test_a_recovery_without_the_folder_asks_whether_servers_may_yet_begin` and `test_servers_that_no_command_has_seen_never_begin_after_a_recovery`. Both have `recover` wait for silent processes, which may have used up its time. That is a guess.
- `test_a_reader_fails_no_writes_before_an_orderly_disconnection`. Only the first of eight queued writes was done. That was [the product's fault](writes-before-a-disconnection-fail-in-a-takeover.md).
- The setup of the archive's tests, which has a minute to write its history. A wait for each MiB in turn was undone, since a second reading found it weaker.
- `fabric` under TSan, whose rig gave up on a reply (`rig.cc:181`). That was [traced later](fabric-rig-waits-for-a-stale-request.md).
- The README's run of the bench, `test_each_of_a_crowd_of_connections_gets_every_epoch_while_others_leave`, `test_no_error_no_history_copied_and_everything_back_in_its_place`
  and `test_a_pod_under_load_rolls_one_server_at_a_time_and_misses_no_epoch`.

**Found by** CI.

**Open.** The crowd's test fails when its one minute runs out, and a limit for each epoch was undone as weaker. The rest are not traced, and no test was changed.

**Two more were races in the tests,** whose changes a second reading has since tightened.

- `test_a_majority_that_forgets_stops_the_pod_until_an_operator_gives_epochs_up` asked `doctor` once, while its groups were between processes. It now waits for the advice.
- `test_a_confirmation_is_held_to_the_last_preview` saw a confirmation succeed with the survivor dead. Both previews in its log kept the same bytes, so by reading, the last leader had refilled a blank memory.
  It now takes a success only if all that was shown is kept, and still reads the value back. The test after it wipes the refilled memories again.
