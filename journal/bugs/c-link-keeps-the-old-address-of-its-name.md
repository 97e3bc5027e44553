# The C library kept the first address of its server's name

**Found** by a review of 0880c872.

**Problem.** After a name had moved, a storage daemon in C dialled the old address for ever. A look-up that failed in `tenure_open` ended the link.

**Cause.** The name was looked up once, since the library had no thread and `getaddrinfo` cannot be polled.

**Fix.** While the link dials, it looks the name up again once a second, on a short-lived thread that blocks every signal. The last answer stands until there is another. A link to an IP address starts no thread.

**Test.** `test_the_c_link_waits_for_its_name_and_follows_it`.

**Other options.** `getaddrinfo_a` starts threads too. c-ares needs none, but it is one more library for every daemon to link, and it ignores the machine's other sources of names. A look-up in the caller's loop would stop its data path for as long as a name server is silent.
