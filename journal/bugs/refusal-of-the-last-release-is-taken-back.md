# The upgrade took back a refusal of 0.4.0

**Showed.** A proposal for a server that was no candidate was `REFUSED` twice. After the upgrade its repeat heard `DECIDED`, with the value that won.

**Found by** a model's test of the upgrade from 4e677a79.

**Cause.** Since [refusals became final](refused-proposal-is-later-told-that-it-won.md), only the log says what was refused. 0.4.0 logged nothing for a proposal that waited for its seal. It refused every loser whose server was no candidate at the time of asking.

**Fix.** That rule holds again for the epochs of a segment which an earlier release has begun. Its checkpoint shows that by the fields that it lacks. A log's first segment has no fields, so there the format decides with which the first pod of the lineage was made.
A leader ends such a segment with a checkpoint as soon as it can. The segment's candidates then never change, so neither do its answers.

**Left aside.** Nothing can show which proposals 0.4.0 was given. If the server became a candidate later in the same segment, 0.4.0 had already taken its refusal back, and that stays so.

**Test.** `test_what_the_last_release_refused_stays_refused` asks a stored pod, makes every server a candidate, restarts it and asks again.

**Cost.** One checkpoint for each group just after the upgrade. No format changed.
