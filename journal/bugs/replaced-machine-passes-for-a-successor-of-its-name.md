# A replaced machine passed for a successor of the same name

**Showed.** A server was replaced, and its name was pointed at the new machine. The old one booted or woke, and ran on beside it for good. The two took each other's links, and either could lead and give its storage that server's tokens.

**Found by** staging a limit of [the last fix](replaced-machine-passes-for-its-successor.md).

**Cause.** Machines were told apart only by their addresses.

**Fix.** An introduction also gives the machine's generation, which is the version of the map in the folder that it starts from. A listener dismisses a dialer if the last link of that server came from the same address and a later generation.

Listeners forget that when they restart. So a memory host also reports its generation, the map notes it when the swap has happened, and an earlier process stops on that map. A new address clears the note.
The map cannot say so when the replacement is decided: that may be called off, and a blank machine may rightly start from the old folder, as in a local pod.

**Test.** `ReplacedMachine.*Successor*`, `test_a_replaced_machine_is_not_taken_for_a_successor_of_the_same_name`, `test_nor_while_that_successor_is_down_and_all_others_have_restarted`.

**Cost.** A field each in an introduction, a host's info, a server's status and a map of format 2. Once a successor has run, an older folder of that server no longer serves at the same address: `tenure server replace` writes a new one.

**Still open.** `namesake-passes-for-a-successor-that-is-down`. The map notes no generation if it has not seen the swap: format 1 has no room for one, and `undrain` may end the wait first. Then only the listeners know, in RAM.
