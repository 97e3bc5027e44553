# A replacement that failed shut a last copy out

**Showed.** Both servers of a set were replaced at new addresses, at once. One command failed, since its server had the last copy by then. But that machine was dismissed all the same, and only `--force` brought it back.

**Found by** a separate review of the operator's tools.

**Cause.** The first map of a replacement had the new address, before the server was out of its sets.

**Fix.** The first map only awaits the swap. The address comes in a second one, once the sets are without the server. Only that one is stamped, so a repeat can finish what a process left half done.

`undrain` does not take back the address of a replacement that has succeeded. It cannot know that no new machine is starting there, and an operator who undrains just after starting one would shut that out.
It now says how to go back: by `replace --address OLD`, which no last copy bars any more.

**Test.** `ReplacedServer.KeepsItsAddressIfAnotherReplacementLeavesItTheLastCopy`, and `test_a_replacement_at_another_address_can_be_taken_back`.

**Cost.** A replacement at a new address decides two maps.
