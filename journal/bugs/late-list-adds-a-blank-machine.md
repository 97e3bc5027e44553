# A late list added a blank machine

**Found by** a model's test of the operator's tools at d9f2a862.

**Showed.** A list lay in a paused process while one of its servers was replaced. It was decided afterwards.

**Cause.** A list was dated by its ticket, which is drawn only when a try is judged.

**Fix.** [The rule for sets](repeated-change-adds-a-blank-machine.md) holds from the call's `made_on_map` on. It is checked before a try can be called overtaken, since the libraries date such a call anew.

**Test.** `test_a_list_from_before_a_replacement_adds_no_blank_machine`.

**Cost.** None.
