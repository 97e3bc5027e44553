# A closed Serve stream answered other calls

**Showed.** A storage daemon restarted while its process was paused. Another client's sound proposal then ended with INVALID_ARGUMENT, and the new run got the old run's events.

**Found by** a model's record of clients' calls under faults, at 4e677a79.

**Cause.** A timer held the `ServeStream` by a `shared_ptr`, so the stream outlived the `Rpc` to which it had a reference. The next call got that memory.

**Fix.** The `Rpc` is the only owner of its stream, by a `unique_ptr`. A timer is now an object that takes its task with it, and other threads reach a stream only through
`Rpc::from_any_thread`, which looks at the call. Cancelling the one timer would have mended this case, and left the next shared pointer free to do the same.

**Test.** `server-ended_streams`, which also runs under ASan and TSan. Without the fix it fails in a release build too.

**Cost.** None.
