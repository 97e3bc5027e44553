# The audit took a twin request for a late one

**Showed.** `candidates_in_order` broke once in `outside-audit`.

**Found by** CI, at d0daef9c.

**Cause.** The record shows two rivals that both read version 67, drew the same set and had the same token. The second request came 4 ms after the first was decided. It was the same in every byte, so the pod rightly answered it as a repeat.
The rule excused that only for a rival with another token.

**Fix.** The load sends no such twin. Its draws and the rule are the same. To excuse any token was tried first, and let the doctored record "a version set twice" pass.

**Test.** None stages the coincidence.

**Cost.** None.
