# A final dot in a name shut the C and C++ clients out

**Found** by a review of 0880c872.

**Problem.** In a pod whose addresses end in a dot, a reload took an ordinary certificate. The command and the C and C++ libraries then refused it.

**Cause.** The server, the C++ library and the C library each had a rule of their own for names. Only the server's ignored a final dot, as gRPC does.

**Fix.** All three call `base/host_names.h`. The dot counts for nothing, in the address or in the certificate. The C library now also sends the server's name in its handshake.

**Test.** `test_a_certificate_that_a_reload_takes_is_good_for_every_client`.
