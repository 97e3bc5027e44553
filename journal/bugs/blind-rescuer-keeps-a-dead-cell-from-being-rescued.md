# A blind rescuer kept a dead cell from being rescued

**Showed.** In two cells of six, a rescuer was cut from the memories. In half of the trials the other survivor never went to the dead cell.

**Found by** a model's test of the real programs at 4e677a79.

**Cause.** That of [the groups of a cut rescuer](groups-of-a-cut-rescuer-never-get-a-leader.md).

**Fix.** The same, with the same test.

**Cost.** Nothing more.
