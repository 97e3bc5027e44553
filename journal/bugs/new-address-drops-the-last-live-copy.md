# A new address dropped the last live copy

**Found** by a model's test of the operator's tools at 54c72496.

**Problem.** A set had a dead server, and one that moved to a new address with its data. The runbook's `replace --force` left only the dead one in the set.

**Cause.** One flag meant both that the data is gone and that it moves.

**Fix.** `--keeps-data` says the second, and takes the server out of no set. The refusal and the runbook name it.

**Not chosen.** `--force` could leave a server in the sets whose other copies are dead. But a blank machine would then be the primary, and would overwrite a good copy that was only switched off.

**Test.** `LastCopies.AServerThatKeepsItsDataStaysInItsSets`.

**Cost.** A field in the request and one in the map. Scripts that move a server must give the new flag.
