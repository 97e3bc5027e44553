# A second reading of the tests that one protocol and the new defaults changed

A separate review read each fault test that went with format 1 and 0.2.0, or that now states an old default. Its attempts on the changes themselves are in
[their](../one-release-at-a-time.md) [entries](../safe-defaults.md).

| Test | Verdict | Done |
|---|---|---|
| `tests/upgrade`: pods of 0.1.0 and 0.2.0, and their backups | `tests/stored` compares more. It has only pods of one cell, and skips where namespaces are barred | Larger pods were upgraded by hand |
| `tests/upgrade`: a program refuses what a later one wrote | This remains, and no test had a later version any more | `Files.OfAnotherVersionAreAnError` has one. A process's own exit on a later record has no test, but no host of its protocol serves one |
| The rest of `tests/upgrade`, the tunnel to 0.2.0, `tenure upgrade`, and the two tests of `coming_epoch` | Of nothing that remains | |
| `ChangesInFormat1`, `LastStepInFormat1`, and the cases for format 1 in `Refusals`, `Withheld`, `CutBesideBadDisk` and `Group` | Of nothing that remains. `ChangesTest`, `LastStep` and `LeavingPrimary` hold the same rules for the present format | |
| `EarlyLeaver` | It was expected to fail, and now must pass. But it would have passed if the server never left | It ends with the removal |
| The roll under load | The same load and limits, in one pass where there were three. The others changed the release | |
| The clients' fake servers | As strict. Only their input changed, to what a real server says | |
| `make_pod`'s memory durability | It has twins in `test_safe_defaults.py`, and every test of disks asks for them | |
| `rollbacks = 1` in `test_power_cut.py` | A dead machine and the map's vouch had twins. A full or a hung disk had none | Added, and the hung one [found a bug](../bugs/resumed-map-is-said-to-wait.md) |
| `rollbacks = 1` in the promise check and `tests/outside` | The check has a twin, `power_cut_by_default`, which runs only with `--rollbacks 2`. `tests/outside` has none | That act was run, and all held |
| `least_copies = 1` in `tests/block` and `tests/outside` | Daemons that fail had twins in `test_two_copies.py`, and fio in the demo. A recovery of the pod had none | One test of `test_recovery.py` runs with both |
