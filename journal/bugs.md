# Bugs found, and what found them

| Bug | Found by | Fix |
|---|---|---|
