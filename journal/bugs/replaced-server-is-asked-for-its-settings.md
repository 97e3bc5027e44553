# The server that was to be replaced was asked for the pod's settings

**Showed.** `server replace` was refused at random, for the settings or keys of the very server that it was to replace.

**Found by** a separate review of changes on real machines.

**Cause.** The newcomer's files were compared with those of whichever server answered.

**Fix.** If that is the one to be replaced, another is asked. It counts only if no other is in reach.

**Since then** the whole command [goes through another server](replaced-server-stops-before-it-answers.md), or is refused.

**Test.** `test_the_files_of_the_server_that_is_replaced_do_not_count`.

**Cost.** It waits 5 s if the others are out of reach.
