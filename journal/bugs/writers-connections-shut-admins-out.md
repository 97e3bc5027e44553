# A writer's connections shut everybody else out

**Showed.** A crowd of connections with a write token pushed out every reader, and then no admin or storage daemon could connect.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** In a full server only readers gave way.

**Fix.** The role with the most connections gives way. Those of its connections that have called `KeepAlive` go last.

**Test.** `test_a_crowd_of_writers_pushes_out_no_reader_and_no_daemon`, `test_a_process_with_no_room_is_not_ready_and_the_commonest_role_gives_way`.

**Cost.** A full server may close the newest connection of a writer or an admin.
