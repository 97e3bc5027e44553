# A watch was told of skipped epochs twice

**Showed.** After an outage of over 1,024 epochs, a C++ watch with `skip_unchanged` got epoch 6944, and then epoch 6945 with `skipped` 1448. No value was wrong. A separate review of the clients found it.

**Cause.** The watch had two streams, which skipped to different epochs. The later skip was handed on as its own stream had it.

**Fix.** A skip is cut to the epochs that the watcher has not had. Python takes a group's epochs from one stream at a time, and needs nothing.

**Test.** `Watch.CutsASkipToTheEpochsThatNoOtherStreamHasBrought`.

**Cost.** None.
