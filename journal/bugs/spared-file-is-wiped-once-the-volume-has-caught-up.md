# A spared file was wiped once the volume had caught up

**Found by** a model's test of the clients at 4e677a79.

**Showed.** The log asked an operator to move a file that had writes which the volume lacked. Twenty writes later it was refilled.

**Cause.** The primary compared the two counts afresh each time.

**Fix.** It has the copy put an empty file beside the spared one. Its name has that file's version, so it says nothing of one that takes its place.
A file from an earlier tenure is compared with the count that the present one began with.

**Tried or weighed.** The mark was first in the file's head. An older test rightly holds that such a file is not touched at all.

**Test.** `test_a_spared_file_stays_so_through_writes_and_restarts`, `test_a_file_is_spared_though_the_volume_has_passed_it_unseen`.

**Cost.** A new kind of request between daemons.

**Left.** A disk that an operator has given up is still refilled, if it is first seen after the volume's count has passed its own and the primary has changed again.
