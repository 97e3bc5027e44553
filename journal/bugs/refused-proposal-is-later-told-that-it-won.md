# A refused proposal later heard that it had won

**Showed.** A proposal for a coming epoch was `REFUSED`. Its server then became a candidate, and the same value won an earlier epoch and was carried on. A repeat of the refused call heard `DECIDED`, with its own value.
A refused proposal that had simply lost also stopped being refused once its server was a candidate.

**Found by** a model's test of the core's decisions at 4e677a79.

**Cause.** A recorded refusal barred only proposals for its own epoch, and was dropped at the seal. After that the referee judged by the present candidates.

**Fix.** One rule: a proposal is refused if, and only if, the log holds its refusal. `ownership::Refused` keeps those as history, and a seal lists the refusals of the proposals that waited for it.
A refused value is passed over in earlier epochs too. The tests are `Outsider.IsNotCarriedIntoItsEpochByAnEarlierProposal` and `Refusals.NeitherARefusalNorALossChangesWithLaterCandidatesOrLeaders`.

**Left aside.** Judging by the candidates at the epoch's seal needs no record. But it cannot tell a repeat from a new, late proposal for a server that has just been listed, and would refuse a candidate.
Never refusing before the tick deletes the most code, and leaves a caller no time to propose something else.

**Cost.** Format 4: a seal may end with refusals, and a checkpoint has those of its settled epoch. The leader looks at each proposal's candidates once more. A non-candidate's proposal that first comes after its instance was decided
now hears that decision, and so do those beyond 65,536 in one seal.
