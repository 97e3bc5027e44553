# A block daemon with many volumes hung in silence

**Showed.** With 300 volumes and three gateways, two of three daemons were killed. Reads through the third gateway hung for good, and nothing was logged.

**Found by** a separate review of the clients.

**Cause.** A daemon took 1,000 connections, whatever it had to serve. Each copy needs one, and each gateway kept one for every volume that it had ever served. A failover brought them all to the survivor.

**Fix.** A daemon has 64 more places for each copy, and raises its limit on files as far as it may. It logs when it is out of places, files or threads. A gateway hangs up when a volume's last client leaves.

**Test.** `test_a_daemon_has_room_for_the_gateways_of_all_its_volumes`, `test_a_gateway_keeps_no_connection_for_a_volume_without_clients`.

**Cost.** A client that attaches to an idle volume waits for a handshake.
