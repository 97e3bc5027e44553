# A reload took a certificate that had ended

**Showed.** No client could connect to that server, and `doctor` said that all was well.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only the pair of certificate and key was checked, and `doctor` asked one server.

**Fix.** A reload and `--check` judge the dates and the purpose. Each file is read once, for both ports. A start only complains, so that neither a wrong clock nor a lapse stops epochs. `doctor` pings every process, and names those that take no call, whose keys differ or end soon, or whose reload failed.

**Test.** `test_a_reload_refuses_a_certificate_that_would_shut_clients_out`, `test_doctor_names_servers_whose_keys_differ_or_end`.

**Cost.** `Ping` has new fields. `doctor` warns if it cannot reach every server's port, and may wait 5 s for one.
