# `recover --confirm` gave up more than was shown

**Showed.** A preview said "known through epoch 88". The last good memory host stopped for a moment, and `recover --confirm` gave up the whole history with exit code 0.

**Found by** a model's test of the operator's tools at 4e677a79.

**Cause.** The command took a new preview that nobody saw, and confirmed that by name. That passed by the pod's own guard, and replaced the preview that the pod remembered.

**Fix.** That preview is now marked `unseen`. It is judged as a confirmation is, and is not remembered. Processes forget in a restart, which is just what takes a memory away, so the command also keeps what it has shown under `~/.local/state/tenure`, and sends it along. Previews are compared by how much of the log they keep, since records may follow the last seal.

**Rejected.** A token that `--confirm` must repeat. It breaks every script that confirms without a preview, and those would only fetch a fresh token unseen.

**What is left.** A confirmation from another machine, after the processes that took part in the preview have restarted, is as one that had no preview.

**Test.** `test_a_confirmation_is_held_to_the_last_preview` and `test_a_greater_loss_can_be_confirmed_once_it_has_been_shown`.

**Cost.** A field in `RecoverRequest`, and a file for each previewed group until it is recovered.
