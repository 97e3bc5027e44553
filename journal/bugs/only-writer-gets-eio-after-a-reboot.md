# The only writer got an I/O error after a reboot

**Found by** a model's test of the clients at e258ea16.

**Showed.** After a power cut a client attached and wrote before the daemons were back. The write failed, as if another client had written meanwhile.

**Cause.** A copy kept the time of its last write by the monotonic clock. After a reboot it dated that write at the daemon's start.

**Fix.** It keeps the wall clock's time too, and goes by that for a write from before the boot. A file without the attribute has its own time.

**Test.** `test_a_write_from_before_a_reboot_is_not_taken_for_a_rivals`.

**Cost.** The attribute has 16 bytes, and a shorter one is still read. After a reboot, the order of a waiting write and the last one rests on the machine's wall clock.
