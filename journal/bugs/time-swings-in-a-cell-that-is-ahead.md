# The time swings in a cell that is ahead

**Showed.** One cell's hosts went 20 s ahead. Its leader's time kept swinging between that and the other cells', and after each swing ahead its tables stalled for 0.7 s.
In the simulator every process of that cell swings, and the leader most often.

**Found by** a separate review of [the fix for caches](table-behind-caches-stalls-in-a-cell-that-is-ahead.md).

**Cause.** A process goes by the lower median of all hosts that it has heard of late (`Clock::correct`). While it reads another cell's hosts too, that is their time. Afterwards it is its own cell's again.
It seems to be the patrol that keeps sending it there: by its time, the other cells' servers were last heard 20 s ago.

**Fix.** The patrol went when [one rule for leading](../one-rule-for-leading.md) came. A visit now follows from a cell's count of progress, which no clock affects.
Before that two fixes were weighed, and neither was built.

- To go by the own cell's hosts alone. But a visitor dates the beats that it finds by its time, so those of healthy servers would look old. And a process's time bounds how far it seals by dead reckoning.
- To let a reply to a probe call the visit off. But the patrol is the last resort of a cell that answers and does not work, and a rescue would still swing.

**Test.** `ProcessesOfCellAhead.*`.
