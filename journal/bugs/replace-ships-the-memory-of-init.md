# `server replace` shipped the memory that `init` had formatted

**Showed.** The three machines of a group died, and were replaced with `--out pod`, where `init` had left their first memories. The group began again at epoch 1, and an instance had two values.

**Found by** a separate review of changes on real machines.

**Cause.** The command took any folder of the same pod, and kept what its `memory/` held.

**Fix.** It refuses a folder whose `memory/` or `process/` is not empty, before it asks the pod.

**Test.** `test_a_successor_is_not_given_what_its_forerunner_kept`.
