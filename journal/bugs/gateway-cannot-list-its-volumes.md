# A gateway cannot list its volumes

**Showed.** `nbdinfo --list` and `qemu-nbd --list` failed at a healthy gateway.

**Cause.** The plugin had no `list_exports`, so nbdkit offered an export with an empty name, which the plugin refused to open.

**Fix.** It lists each volume's number.

**Test.** `test_it_lists_its_volumes`.
