# The block device's configuration takes mistakes without a word

**Found by** a model's test of the clients at 9247dd15.

**Showed.** `min_copies` in place of `least_copies` was ignored, a port of 99000 became another port, and a size of -1 became 16 EiB. Errors of type named no key.

**Cause.** Keys were looked up and converted, and never checked.

**Fix.** An unknown key, a wrong type or a number out of range is refused, by the key's name. A volume's `homes` are still ignored, since files from 0.5.0 have them.

**Test.** `test_a_mistake_in_the_configuration_is_named` in `tests/block/test_limits.py`.
