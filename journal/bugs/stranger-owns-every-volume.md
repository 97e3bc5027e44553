# Anyone could read or destroy a volume

**Showed.** One frame to a daemon's port read a volume, two for each copy ended it for good, and requests whose replies were never taken grew the
daemon without limit.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nobody was authenticated, and a daemon read on while its replies piled up.

**Fix.** Both ends answer a challenge with an HMAC, under a key made from the pod's write token or `secret_file`. A caller has 2 s for that. Nothing
is received while anything is unsent.

**Test.** `test_a_stranger_is_told_nothing_and_soon_loses_its_connection` and `test_a_daemon_reads_no_request_while_a_reply_is_unsent`.

**Cost.** A round trip for each connection, and so for each takeover. Daemons and gateways of 0.2.0 cannot talk to these: stop them all, and start the
new ones.
