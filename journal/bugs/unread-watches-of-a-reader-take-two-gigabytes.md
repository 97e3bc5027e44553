# A reader's unread watches took two gigabytes

**Showed.** One connection opened 2,500 watches and read nothing. The process grew by 210 MB a second.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** The limit of 128 MiB was enforced only in a connection's turn, and a blocked watch's growing backlog gave no connection a turn.

**Fix.** Whatever takes the count over the limit has calls shed in that turn of the loop. The count now includes each piece's bookkeeping and each watch's lists of pieces, which cost more than a small epoch does.

**Test.** `test_what_waits_behind_an_unread_response_counts_against_its_reader[alone]`.

**Cost.** None.
