# A recovery called epochs known that no disk had

**Showed.** The only survivor had been given the tail by the last leader, and had yet to copy what came before. `tenure recover` said "known through 36". Epochs 21 to 34 were lost too, or all from 1 if it had been blank.

**Found by** the promise check.

**Cause.** `salvage` looked back only to the last checkpoint.

**Fix.** It also finds what is missing before that (`find_lost_history`). Those epochs are shown, as `also_lost`, and are part of the preview that a confirmation names.

To read a whole history would keep the group down for hours. So it reads the newest 4 MiB, and before that only the ends of what no record claims or a host knows to be gone. That has two limits.
Old rot that no scrub has met cannot be shown, so [those epochs are called unread](recovery-calls-unread-epochs-known.md). And a long stretch that nobody claims is shown whole, though a survivor may have it.

**Test.** `LostHistory.*`, `Preview.IsNoConsentToTheLossOfEarlierEpochs`.

**Cost.** A preview and a recovery each read up to 4 MiB more, and search the ends of each gap. `Recover` and its messages have new fields. A preview of 0.2.0 cannot be confirmed at a later release: ask for another.
