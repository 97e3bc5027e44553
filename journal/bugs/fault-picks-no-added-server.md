# `tenure fault` picked no added server

**Found by** a model's test of the live page at 4e677a79.

**Showed.** `--pick ids:N` refused a server that had been added, and other picks left it out and counted removed ones.

**Cause.** The command went by the pod as it was formatted.

**Fix.** It goes by the servers in the pod's directory.

**What is left.** A pick by zone takes an added server to be in zone 0.

**Test.** `test_a_fault_picks_added_servers_and_no_removed_one`.

**Cost.** None.
