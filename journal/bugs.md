# Bugs found, and what found them

| Bug | Found by | Fix |
|---|---|---|
| An operator's recovery could reuse or undercut an old ballot, when the memories that knew it were the ones lost | Simulator: one ballot proposed two records at one position | A recovery's round is at least the pod's age in milliseconds |
| A host that started a new incarnation erased its witness before it wrote the new one. Killed between the two, it had none, and would have taken an old copy for the files of a clean stop | `Crash.AKilledStartNeverMakesOldFilesLookTrustworthy`, when TSan widened the gap | The witness's label and counts change in one write |
| A witness in nearly full RAM storage refused every write while its idle half held the room | `Volume.AWitnessWithoutRoomRefusesAndRaisesNoSignal` | It takes back the idle half first |
