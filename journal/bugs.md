# Bugs found, and what found them

| Bug | Found by | Fix |
|---|---|---|
| An operator's recovery could reuse or undercut an old ballot, when the memories that knew it were the ones lost | Simulator: one ballot proposed two records at one position | A recovery's round is at least the pod's age in milliseconds |
