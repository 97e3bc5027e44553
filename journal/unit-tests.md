# Assertions, and tests near the code

**The problem.** The unit tests ran 13% of the lines of `src/pod`, and none of routing, watches or the pod map. All else was left to the simulator, which
finds what nobody thought of, but answers a mistake with a seed and a trace of thousands of lines. Nothing showed a newcomer what a rescue looks like. And the
four folders of the protocol had 13 assertions between them, so a broken invariant showed only later and elsewhere, if at all.

## Scripts

| Option | For | Against |
|---|---|---|
| A test for each class, with its neighbours faked | A failure names the class | Most of the behaviour lies between the classes. Their constructors all changed while this was written, and each such test would have changed too |
| More scripted tests in the simulator | It exists | Its delays are drawn at random, so a test can assert bounds but cannot show a story, and it must be read as C++ |
| Transcripts of every message, as in etcd-io/raft | Nothing is hidden | A process beats 100 times a second and talks to five memories. One failover is hundreds of lines, and any change of timing rewrites them all |
| **Transcripts of what matters, taken from outside** | They read as documentation, and outlive changes within | They cannot see a part whose loss another covers for |

Only the last was built: [29 scripts](../tests/pod/scripts), which run in 1.4 s. The harness knows only `pod::Node`, its `Observer` and what arrives at the memories.
The transcripts did not change when the state that the parts share was taken apart, nor when a group's roles became a variant.

The first transcripts showed too much. They had mail and attaches in every fault, verdicts from each process that happened to give one, answers under whichever
command was running when they came, and the order of two cells that were in a race. Now a script asks for mail and places, a death is told once, a call waits for
its answer, and neighbouring lines that differ only in numbers are sorted. No line has a time. Where a time matters, the script waits until before it and then until after.

Classes that are functions of their input have direct tests instead: the changes of the map, the failover cache and a beat's slot are new among them.

| Lines run by unit tests and scripts | Before | After | With 1,200 seeds of the simulator |
|---|---|---|---|
| `src/memory` | 98% | 98% | 100% |
| `src/consensus` | 90% | 93% | 98% |
| `src/ownership` | 91% | 97% | 99% |
| `src/pod` | 13% | 93% | 96% |

**A line that runs is not a line that is tested**, and five real processes run most lines merely by starting. So 16 faults were planted by hand, one at a time: no waves of gossip,
no mail, no word of exits, no referrals, a rescuer that never leaves, the last proposal winning, and so on. Fourteen failed a test at once. The other two showed gaps:

- A board that stays on its two dead memories passed, since a judge that is blind accuses nobody, and the script asked only that nobody be accused. It now has a real silence there too.
- A server that is removed before its groups have left its memory passed, since in a script they leave sooner than the reconciler looks. A direct test now holds that.

Fourteen of the simulator's planted bugs are also tried on the scripts in every run of `tests/planted`.

Reading the transcripts showed one thing that is left as it is. A follower that has been cut off from everything takes its cell's groups from the working leader when the cut
heals. That costs one needless takeover, and moves no shard.

## Assertions

| | `memory` | `consensus` | `ownership` | `pod` |
|---|---|---|---|---|
| Before | 5 | 3 | 0 | 5 |
| After | 18 | 38 | 20 | 41 |

The rule is that only a programmer's error may stop the program. So an assertion stands before a write, and its twin after the read is often a refusal: a leader asserts that the
table can follow the change that it appends, and a reader that finds otherwise stops leading. A replica asserts that its buffer is plausible, and a reader takes one that is not for damaged.

These look like invariants, and were left out because somebody else can break them:

- A new ballot is above all that were seen, and a checkpoint's mark never falls. A forged key or record with a right checksum breaks either.
- A beat fits its slot. Its rounds come from ballots that peers have written.
- A query's id is new to the router. A referral brings a peer's id.
- The monotonic clock does not go back.

Asking that of each assertion found [two bugs](bugs.md): a seal could write beyond its table after a restart of the map, and a forged last epoch made a failover wrap round to epoch 0.
Neither the fuzzer nor the simulator had reached them.

**That they hold.** No assertion failed in 60,500 seeds, of which 25,500 had `--changes` and 30,000 ran with the last assertion in place. Nor did one in five minutes of libFuzzer on each of `host`, `files`, `records`,
`table` and `node`, or in 100,000 blind inputs to `node`. That matters for `node`, to which libFuzzer under the sanitizers gave only 3,500 inputs in that time. One seed failed for another reason,
which was a gap in the simulator's oracle. No planted bug trips an assertion first, so those tests still show that the simulator's own checks work.

**What they cost.** Three simulated runs of 48 servers, in which 25 die, take 13.98 billion instructions with every assertion and 13.94 billion with none, which is 0.3% more
(`valgrind --tool=cachegrind build/tests/sim/sim_test --gtest_filter='Round/ShippedPod.*25Dead*'`, GCC 12). That counts the simulator's own work too. None was timed on a real pod.

## Coverage

`make coverage` uses Clang's counters and `llvm-cov`, which the sanitizers had already brought. They are exact in an optimised build, so the simulator runs at a useful speed. gcov was not tried.
