# A second reading of the tests about losses

A separate review read each fault test and checker that the watermarks, the operator's word, the unread epochs and the withheld shards changed.
The question was whether each is as strict as before, for what is still promised.

| Test or checker | What changed | Verdict |
|---|---|---|
| `Recoverability::can_resume` | A quorum that lacks a decided record need not resume, and may be recovered | **Weaker, and tightened.** It excused that in every run. A bug that lost a decided record from a quorum would have ended in a refusal and a recovery, and passed. Now only more old copies than the quorum allows for excuse it |
| The simulator's operator | Gives the word only through a process that has the newest map, and restarts the map if a recovery doubts it | As strict. It consented to every restart before too. `kAnyMapIsNewest` is caught |
| `LivenessChecker::end_doubts` | Ends the doubt of every shard, and not only of those with sets | As strict. A shard that has had a primary since still gets no help, and half of the runs without sets keep none and get none |
| The auditor | Fails if the pod names a primary for a withheld shard | Stricter. It does not follow shards that are added after a loss, nor whether a client's proposal knew of it. The unit and scripted tests do |
| `silence.txt` | The woken leader stops before the verdict is undone | As strict: the same lines in another order |
| `power_cut.txt` | After the vouch the group resumes in epoch 9, and not in 7 | Slower by the inquiry, which the protocol documents. It still must have settled epoch 9 |
| `old_map_recovery_test.cc` | Scenes about the roll call's notes are gone | As strict. Each scene with an old map now refuses both a recovery and a restart, with no word and with a true one, and the known bug's scene passes. **Added:** the refusal "a newer pod map is known" is followed to a recovery, as only a deleted test had done |
| `LeavingFormerCell`, `LeavingSurvivor` | The removal begins before the loss, since afterwards it is refused | As strict. Both assert that the server is still leaving when it fails, and their waits and checks are the same. The refusal has a test of its own |
| `DISABLED_OldRot` | Replaced by `test_a_recovery_calls_no_epoch_known_that_it_has_not_read` | As strict for the new promise, and it must pass. It rots a real log, needs some epoch to be lost, and finds each in `also_lost` |
| The count of restores | Five tests of the count are gone | Right to go, but one was also the only test that a restore refuses plaintext on a network. **Put back** as a test of its own |
| `EpochBump` | `restores` is no input | As strict. The overlooked restore is still passed, and two cases are new |
| `Files` | Two tests of the file `remembered` are gone | Right to go, with that file |
| Old images and the roll call, on real pods | Follow the refusals | Stricter: the moved groups' values are read back. **Tightened:** `test_5_no_guess.py` no longer restarts the map with `--wait 0`, which hid a silent wait of ten minutes |
| Tests that resume after a loss | One more command | As strict. Each asserts what it did. Those in `test_restore.py` no longer see the wait, which `test_resume.py` checks. **Added:** the stored backups of each release are withheld, and resume |

The review changed one script itself, which needs another reader. In `undated_claim.txt` two processes start beside three dead cell-mates, and now wait for them.
Process 6 then leads its own cell's groups in place of process 5. What the script is about has not changed: process 5 rescues groups 0-4.
