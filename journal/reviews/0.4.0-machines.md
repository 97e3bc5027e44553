# A second reading of the tests about machines and their files

A reader who wrote none of these changes compared each fault test with its form in 0.3.0. The question was whether it is as strict, for what is still promised.

| Test | What changed | Verdict |
|---|---|---|
| `directory_test`, generations | Four tests of a successor that had called became tests of the map's number | Stricter on the old machine, which now goes with no successor. But no unit test had a successor's process served at the same address any more. **Tightened:** `ASuccessorAtTheSameAddressIsServedAndMayRestart` |
| `directory_test`, `DISABLED_Namesake` | Enabled. Another process now calls the restarted host first | Sound. A host has no map until some process calls it. On real daemons, with all restarted, no such call is staged |
| `SignalsInVainThoughItHadACookie` | The replacement has a number | As strict. Only older releases moved a server without one, and no cookie outlives the upgrade's stop |
| `changes_test` | Replacements that are called off, or repeated with no effect, only prepare | As strict. A decided one can do neither now, and `OnlyTheMachineThatAReplacementNamesEndsTheWaitForIt` holds that |
| `last_copies_test` | The test that undrains only prepares | As strict, with three new tests of a decided replacement |
| `late_changes_test` | The first replacement takes two versions | Stricter: it checks the number too |
| `test_careful_changes` | `only_prepare` | As strict. `test_a_replacement_at_another_address_can_be_taken_back` undrains a decided one |
| `test_old_machines` | Going back takes another replacement | As strict, and it now checks that the machine stays. **Added:** an address that is edited |
| `test_archive` | Replaced machines are given their numbers, and logs are also sought in `memory/first` | As strict: the refusal and the reads are unchanged |
| `test_newcomers` | Nothing, so four tests failed as they ended: their fixture wanted the replaced machine to run on | **Replaced:** that machine must now stop with status 0, and the others run on as before |
| The simulator | A replaced process stops, and its messages are dropped. At the end the operator starts new machines that it had not heard were due | No checker or excuse changed. Its hosts admit every machine, which is harsher than the fabric. It has no clones |
| Tests that gained `begin` or a tmpfs `ram_dir` | Only their set-up | As strict. Each machine still has RAM of its own |
| `tools/try-units` | `begin`, and three starts with `found=kept` for two | Stricter, since the first start now has a witness. It was read, and not run |

## The new tests fail without their fixes

| Test | Fails |
|---|---|
| `test_clones.py`, the two about a clone at another address | On 0.3.0's programs: the clone runs on, and nobody turns it away |
| `test_a_ram_dir_on_a_disk_is_refused_until_it_is_moved` | On 0.3.0's programs |
| `test_beginning.py` | Its test of machines that are all reinstalled, once a wrapper gives `unbegun` back before each `begin`. 0.3.0 has no `begin`, so its programs show nothing |

What the attempts to break the fixes found is under "Separate review" in [machines](../machines.md), [first folders](../bugs/first-folders-begin-the-pod-again.md) and [files that vanish](../bugs/files-that-vanish-under-a-host.md).
