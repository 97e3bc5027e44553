# One Ping took 1.3 GiB

**Showed.** A reader sent 16 MiB of empty fields that the message does not know. Three such calls passed the unit's limit of memory, and the server lost its shards meanwhile.

**Found by** the separate reviews of 0.2.0.

**Cause.** Any method took 16 MiB, and parsed it whole before anything was counted. Protocol Buffers keeps an unknown field at 40 times its size.

**Fix.** Every request is measured on the wire first (`request_size.cc`), which takes the place of each method's own check. Unknown fields count as entries, and are dropped after the parse. A method that takes no lists takes 64 KiB.
A `Change` names no more servers than a pod can have: a removal of four million was sent to every leader, and got healthy servers declared dead.

**Test.** `test_fields_are_counted_before_a_request_is_parsed`, `test_a_change_names_no_more_servers_than_a_pod_can_have`.

**Cost.** One more pass over a request of over 256 KiB.
