# An earlier pod's file `begun` let a copy pass for the original folder

**Found by** a model's attempt to break [the rule for copied folders](../copied-folders.md) at 0e969f8f.

**Showed.** The folder of a new pod was copied over that of an earlier one, as an operator does who keeps it in one place. A recovery with that copy went ahead. The machines were then reinstalled, and the original let them begin.
Epoch 98 of shard 0 had been decided with tag 77, and was decided again with tag 0.

**Cause.** The earlier pod's `begun` was still there, and any such file counted as proof that the original `unbegun` was used up.

**Fix.** The file names its pod, and counts only beside that pod's `pod.json`. One that an earlier release wrote names none, and so proves nothing.

**Test.** `test_nor_does_one_that_lies_over_the_folder_of_an_earlier_pod`.
