# `doctor` blamed a healthy server by chance

**Showed.** On a busy machine, 13 of 615 runs said that some server takes no call, for "No such file or directory".

**Found by** a separate review of the fixes.

**Cause.** It tried once, on a new channel. No TCP connection gives that error, so it arises in the client. Where in gRPC was not found.

**Fix.** It tries three times.

**Test.** `test_doctor_blames_no_server_by_chance`.

**Cost.** None.
