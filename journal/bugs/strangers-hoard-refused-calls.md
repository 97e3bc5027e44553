# Strangers' refused calls filled a process's memory

**Showed.** 300 connections grew a process by over 700 MiB.

**Found by** the separate reviews of 0.2.0.

**Cause.** A refused call lives, with its path of up to 4 KiB, until its refusal has left, and a stranger could have 32,768.

**Fix.** A stranger gets 64 refusals, and may leave 24 KiB waiting. A call keeps 128 bytes of its path.

**Test.** `test_a_stranger_gets_a_few_refusals_and_is_then_sent_away`, `test_a_stranger_leaves_few_bytes_waiting`.
