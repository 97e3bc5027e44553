# A copy that was left out had the version of the others

**Showed.** A primary took over twice in one epoch, and left out a copy with an abandoned write. One write later all had the same version. After a
recovery that copy was put back unread, and a confirmed write was gone.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only the epoch set the members apart from those left out.

**Fix.** A version also holds the pod's version of the set, which every takeover and every drop raises.

**Test.** `test_a_copy_that_is_left_out_never_has_the_version_of_those_in_sync`.

**Cost.** Eight more bytes in each frame, and in a copy's header, where old files have zeros.
