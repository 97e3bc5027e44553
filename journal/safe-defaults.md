# No default takes a risk

**Problem.** A separate review lost data three times with nothing but the defaults.

| Default | Showed | Now | Cost |
|---|---|---|---|
| `tenure up --dir` had memory durability | One power cut of its one machine made a reported decision unavailable for ever | Disk. A scenario file changes that only by naming `durability` | The review measured a median settle time of 3.4 ms for 1.1 (8 servers, one run, a busy machine) |
| `rollbacks = 1` | Two old copies, two memories that lagged and one machine that was off decided an instance twice, with no operator | A minority of `replicas` | After a power cut of its cell, a group with one dead machine waits for `tenure vouch`. It used to resume in a minute |
| The block device went on with one copy | The loss of that disk lost acknowledged writes | Writes wait for `least_copies = 2` | When 9 of 16 servers die, 60% of the volumes wait for them, where 15% did |

## Options

**Durability.** To change the default of `PodOptions` would have changed the bench, whose scenarios say `"memory"`. So `up` chooses, and a pod that
Ctrl-C deletes goes without. For `up --dir --scenario FILE`, the scenario's default could have won. It does not, since a file that is silent has not asked for the risk.

**`rollbacks`.** A fixed default of 2 is refused for three replicas, and too low for seven. So it is unset until the pod is formatted, and `pod.toml` has the number.
An existing pod keeps what its file says: nothing tells an old default from a choice, and a rolling restart with a new value is already allowed.

**The block device.** The review proposed never to shrink a set below two. Then a read would have to wait for a dead member as well, since each read asks every member whether
it still obeys. So the set shrinks as before, and only writes wait. The price is that the pod cannot fail over to the copy that was dropped last, though it has every acknowledged write:
if the last copy is then lost, an operator must follow the daemon's advice.

**A trap.** It is not enough to refuse the write during which the second copy is dropped. The gateway repeats it, finds its bytes in place, and acknowledges.
So a repeat is refused too.

**Tests.** `tests/promises/test_safe_defaults.py`, `ConfigTest.RollbacksAreAMinorityUnlessThePlanSaysOtherwise`, `tests/block/test_two_copies.py`.

**Separate review.** It cut the power under the default `rollbacks`, with one disk full, nearly full or hung, and while groups moved. Each time the pod refused, and the vouch that `doctor` named resumed it.
But beside a hung disk [the pod map was said to wait on](bugs/resumed-map-is-said-to-wait.md). The promise check held with `--rollbacks 2` and 14 power cuts, and `tests/block/test_faults.py` and both kinds of the demo passed.
By the code, a read can see a write that waits on one copy. That goes back only if an operator gives the disk up, and it was never acknowledged, so the guide now says so and nothing else was changed.
