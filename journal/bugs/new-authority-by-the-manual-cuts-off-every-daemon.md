# The manual's steps for a new authority cut off every daemon

**Showed.** After the last step, daemons with certificates went on showing their old ones, and no shard had a primary.

**Found by** a model's test of the clients at 54c72496.

**Cause.** The manual restarted clients before their new certificates were issued, and never after. A library reads its certificate only once.

**Fix.** The manual now restarts them after the issue, and says the same of a renewal. The programs are unchanged, so the old steps still fail.

**Test.** None in the project.

**Cost.** None.
