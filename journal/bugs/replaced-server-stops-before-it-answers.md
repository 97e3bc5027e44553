# A server that was asked for its own replacement stopped before it had answered

**Showed.** On a crowded machine, `tenure server replace 2 --server ADDRESS_OF_2` failed, and so did every repeat. Server 2 was dismissed, and no folder had been written for its successor.

**Cause.** A decided replacement dismisses the old machine at once, and its process exits without waiting for answers to leave. The new folder is written from that answer.

**Wrong guess.** The failure first looked like the test's, because the same tests also failed their check that all daemons last. That check was merely out of date.
Plain repeats passed 10 times in 10. With the gRPC threads of server 2 starved of CPU, the command failed 4 times in 4, and with the fix it passed 4 times in 4.

**Fix.** If the server that answers is the one to be replaced, the whole command goes through the others. If none of them answers, it is refused before anything changes.
That takes the place of the detour which only the check of the settings made.
`remove` had the same flaw: it waited for the end of the removal at a process that had stopped. It too goes through the others, if one answers.

**Rejected.** The process could linger until its answers have left. But it may also be dismissed by a peer before it knows the outcome, and a client that has stopped reading would hold it up.

**Cost.** One ping. An operator who reaches only the server to be replaced, as through a tunnel, must reach another.

**Test.** `test_a_server_is_not_replaced_through_itself_while_no_other_answers`, and the last check of `test_the_files_of_the_server_that_is_replaced_do_not_count`.
For removals, `test_a_removal_is_seen_to_its_end_though_the_leaver_was_asked`.
