# The daemon of a removed home kept every other copy from rejoining

**Showed.** After `tenure server remove`, that server's daemon ran on. Another daemon restarted, and its copy never came back into sync.

**Found by** a separate review of the clients.

**Cause.** The primary adds all homes that answer in one request, and no set may gain a removed server.

**Fix.** It leaves out the homes that [the pod bars](removed-home-stops-its-volume-at-the-next-restart.md).

**Test.** `test_a_home_that_was_removed_keeps_no_other_from_rejoining`.

**Cost.** A `Status` each second for a volume that has such a home.
