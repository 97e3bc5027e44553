# Old proofs that could no longer tell

**Found by** a model's run of the proofs of earlier releases against e258ea16.

**Problem.** Four of them ended without a verdict. Two recover a group while a process is down, which now needs `--after-epoch`. The other two gave a verdict when they were run again, and their bugs did not show. Why they had not is unknown.

| Proof | The tests that stage its fault |
|---|---|
| [old-confirmation-consents-to-a-later-loss](old-confirmation-consents-to-a-later-loss.md) | `FrozenConfirmation.*` freezes a process with a confirmation, recovers through another, and wakes it after a second loss |
| [recovery-names-a-dropped-copy](recovery-names-a-dropped-copy.md) | `Sets.AfterALossOnlyAPrimaryThatKnowsOfItChangesASet`, `Withheld.*` and, on real programs, `test_a_backup_has_the_sets` |
| filtered-watch-misses-a-loss | `Watch.TellsAServerOfALossThatFallsBetweenTheBeginningsOfTwoStreams` |
| clock-step-seals-the-future | `test_no_process_and_no_minority_of_memories_seals_the_future` steps every process's clock, and not only one leader's |

**Cost.** None.
