# A refused change was repeated, and added a blank machine

**Found by** a model's reading of [the rule for repeats](repeated-change-adds-a-blank-machine.md), and then shown on a real pod.

**Showed.** A daemon on `Serve` had compared a copy, whose server was then replaced. Its change was `REFUSED`, it asked again from the event's set, and the blank machine was added.

**Cause.** The pod dates a change by the version that it names, but a daemon may carry its wish from one version to the next.

**Fix.** It cannot carry it into a new tenure, which begins with a takeover. So the process notes the pod map at each gain, and refuses to add a server whose blank machine has started since. It sends `RELEASE` too, so that the next tenure can add it.
A request names the map by which it was checked, and a leader that knows of a later blank machine puts it off.

A caller of `SetCandidates` that reads the set again after `CONFLICT` makes a new statement, and must still compare the copy first. The log does not know which map each tenure began on.

**Test.** `test_a_daemon_that_repeats_a_refused_change_adds_no_blank_machine` and `RulingsTest.AChangeThatWasCheckedByAnOlderMapIsPutOff`.

**Cost.** Each shard that regains a replaced server gets one more tenure. `ChangeSetsRequest` has one more field.
