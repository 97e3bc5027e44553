# A reader's junk frames kept every other call waiting

**Showed.** With 400 connections sending frames that mean nothing, a new client's read took seconds, or failed, and once a healthy storage daemon was declared dead.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Every connection with a role had 64 KiB read in each turn of the loop, and a call needs several turns.

**Fix.** Connections that have sent more than a turn takes share one slice of each turn. A daemon's silence is judged only once they too have been read.

**Test.** `test_a_newcomer_does_not_wait_for_all_who_send_much`.

**Cost.** Two more system calls for each 64 KiB of a long request.
