# A refusal of a far epoch is lost in a recovery

**Problem.** `REFUSED` promises that a proposal never wins. A refusal is a record, a recovery can lose it, and a recovery writes off only the epochs that were near.
[The earlier entry](refusal-dies-with-its-disks-and-its-leader.md) shows that no place to keep it helps, and that the API had to change.

**Fix.** A proposal for an epoch over 64 ticks away is `UNAVAILABLE`, whoever it names. Only an epoch beyond the pod's century, which never comes, is still refused. Every refusal in a log is then
for an epoch that a recovery writes off. That removes the second limit on refusals, their own quota, and a leader's handing of refusals to the recovery that it makes.

**Cost.** A client with a wrong clock hears that its proposal may yet win, and its library tries one more server. `tenure propose` names the cause.

**Tests.** `Outsider.*`. `AFarProposalIsNotRefusedSinceItCanWinAfterARecovery` stages the old proof, in which the first answer was `REFUSED`. Tests that used a far epoch as the quickest way to a
refusal now use a server that is no candidate.

**Separate review.** On a real pod it proposed candidates and others from 60 ticks ahead to the last epoch that there is. From 66 ticks to the end of the century each was `UNAVAILABLE` at once, and `tenure propose` named the cause.
The `.proto` still promised `REFUSED`, and both checkers still let some far refusals pass. All three are mended.
