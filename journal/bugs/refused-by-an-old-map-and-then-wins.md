# A proposal was refused by an old map, and then won

**Showed.** A repeat of a call came to a process that had missed a new candidate. It was `REFUSED`, while the first try waited at the leader and won.

**Found by** the separate reviews of 0.2.0.

**Cause.** The reason came from the map at the call's arrival, and the guard looked at the map at the answer's.

**Fix.** The asking process refuses nothing by its own map any more. A proposal is refused only once the log holds another value or [the refusal](refused-try-wins-later.md).

**Test.** `OldMap.ANewCandidateIsNotRefused` and `Refusals.AnOutsiderStaysRefusedThoughItIsMadeACandidate`.
