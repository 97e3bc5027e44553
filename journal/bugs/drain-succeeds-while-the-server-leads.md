# A drain succeeded while its server led

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** The last process of a cell was "Drained" while it led five groups.

**Cause.** The command waited only where a cell-mate could lead.

**Fix.** It waits in any case, and says to start another process. With `--force` it succeeds, and names the groups.

**Test.** `test_a_drain_does_not_succeed_while_its_server_leads`.

**Cost.** To drain a cell's last process takes `--force`.
