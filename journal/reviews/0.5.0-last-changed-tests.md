# The last changed tests of 0.5.0

A model that wrote none of them read the changes of b1f24096, 4033fa04, 9d9b309d, 2662e701 and aebfc9fb. It found each old test wrong, too lax or obsolete, and most new ones as strict. Four were not:

| Change | What it lost | Since |
|---|---|---|
| `shard_oracle.cc` | It forgot at a loss that a shard had been held, and takes any `lost_through` but 0 | The first is mended |
| `runs_test.cc` | It excused any shard that left | Only a client's move is excused |
| `test_safe_defaults.py` | The exit code of `doctor` | Restored |
| `promise-check/changes.py` | With `--serve`, daemons change no sets during `relist` | Stands. The rule on drops would have to know of `taken_over` |

In races seed 2768 a verdict took eleven timeouts. That is within the checker's bound, and is not traced.

Nobody has read the other changes to existing tests since 6b0a3bfc: those of the block device's turns, the meter, the dark cells, the slow move, the history reader and the aged pod, and `relist` without `--serve`.
