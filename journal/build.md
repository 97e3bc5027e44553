# The build, and a trial on a fresh machine

Times are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, that was busy with other work throughout. Single compiles
varied by a quarter from one run to the next.

## One unit for each folder

**Problem.** From cold, `make test` took 30 minutes of CPU to compile. No file was to blame: `.ninja_log` showed some 400 of
them at several seconds each. Each read the same headers again, and instantiated the same variants, codecs and formats.

| Tried | Result |
|---|---|
| Each folder as one unit | `src/pod` in 38 s instead of 151. Kept |
| The same for the 23 commands | One long compile that every other core waited for. In three units they take 20 to 29 s each. Kept |
| `-O1` for the tests | 15% less, on four samples. `-O0` without debug information: 17 to 30%. Not worth testing other code than we ship |
| A larger heap before GCC collects garbage | 31 s against 45 at first sight, and nothing beyond the noise in eight more runs |

We had guessed that the optimiser was the cost. It is the number of templates.

**The price.** Two files of a folder cannot define the same name, so each command has a namespace of its own. An edit of one
file in `src/pod` takes 35 s and not 9; `-DCMAKE_UNITY_BUILD=OFF` gives that back. A file could come to lean on its neighbour's
`#include`, so `tools/lint` reads each by itself, and found two that did on the first day. Linking a whole folder would have put the
protocol into the memory host, so the linker drops what is not used. The simulator is no faster or slower: 600 seeds took 13.0 s
of CPU against 12.6.

| CPU for a cold build | 9f3d8f0, a unit for each file | A unit for each folder |
|---|---|---|
| `make build` | 20.6 min | 8.8 min |
| The rest, for `make test` | 9.1 min | 7.0 min |

The second column is of code that had grown meanwhile, and it still built the benchmarks, which `make test` no longer does.

## A trial as a new user would make it

`tools/try-fresh` makes a minimal Debian 12 with only git and make, clones, and runs `make run` and `make test`.

| Who | Cores | Packages | `make build` | The tests' build | The tests | Found |
|---|---|---|---|---|---|---|
| root, a unit for each file | 2 | 2.2 min | 15.5 min | 4.6 min | 11.6 min | Nothing |
| A user with sudo | 2 | 1.4 min | 5.6 min | 3.6 min | 13.4 min | One test needed root |

Other work had the same two cores at times, and the builds were held still while it was timed. `make run` showed all 250,000 shards
settling on 2 cores both times.

The test that failed put a packet filter on a socket. Its comment said that this needs no privilege, and nobody had ever run it
without. We also saw that Chromium was run without its sandbox for everyone, and that the test of the systemd units passed over a
machine without systemd. Neither is so now. The `Volume` tests, which mount a file system, are skipped for anyone but root.

On 24 busy cores, `.ci/run` took 25 minutes at f9369e4. Eleven were the simulator's scripts under ASan, one after another; they are
now shared out.

## Twenty minutes on two cores

**Problem.** From cold, `make test` still took 20 to 24 minutes on two cores. We blamed the compiler. Then we timed each compile and
each test, with all its children: compiling was 813 s of CPU, or 7 minutes. The tests on real pods took 14, one at a time, and used
less than half of one core, because they wait for epochs.

**So `tools/test` fills the waits.** It runs one such test for each core, and beside them, at the lowest priority, builds the other tests
and runs those that only compute. The audit still has two cores. With two busy loops at that priority on the same two cores, all
34 passed, in 471 s for five batches. No test's limits or workload changed.

| Tried | CPU | |
|---|---|---|
| Planted bugs link to the usual `pod` and simulator, and replace the one file there that has a switch | 65 s became 9 | Kept |
| The tests' own code at `-Og -g0`, on one precompiled header | The bench's tests: 24 s became 12 | Kept. We had refused this, but the libraries under test are still those that ship |
| 800 MB before GCC collects garbage | With 2 GB, 2 to 22% less on four units, in a noisy measurement | Kept. The largest unit peaks at 1.7 GB, not 1.3 |
| The commands in two units, not four | Each reads CLI11 again | Kept |
| jemalloc for the simulator's tests, as `tenure sim` has | With the planted bugs and the aged pod, 180 s became 157 | Kept |
| A precompiled header for `src/` too | About 2 s a unit | Dropped. GCC 12 then raised false alarms about bounds inside `std::string`, and we would rather keep those warnings |
| Clang, on four units | From 37% less to 9% more | Dropped: every figure of speed is GCC's |
| jemalloc under the compiler | Within the noise | Dropped |
| The model's searches at `-O2` | The longest: 18 s became 13. Each of ten compiles: 1 s became 3 | Dropped |

| CPU for a cold build, with `ninja -j8` | 1f8fc58 | After |
|---|---|---|
| `make build` | 496 s | 418 s |
| The rest, for `make test` | 318 s | 170 s |

Part of the first row is the machine, which was quieter. What remains is mostly templates: `src/pod` takes 45 s, and 32 even at `-O0`.

## The final code

`tools/try-fresh` on 90f2414, each in a new minimal Debian 12, with the rest of the machine busy. `make test` had a network namespace
of its own, so that the trials could run side by side.

| Who | Cores | `make run`, with its packages | The tests' packages | The rest of `make test` | Result |
|---|---|---|---|---|---|
| root | 2 | 293 s | 63 s | 529 s | Passed |
| A user with sudo | 2 | 283 s | 64 s | 528 s | Passed |
| root | 12 | 174 s | 54 s | 182 s | Passed |
| A user with sudo | 12, and 16 for the tests | 150 s | 54 s | 9 minutes, with the sanitizers and 1,000 real servers | One test failed |

So two cores need under 15 minutes from nothing, and 10 after `make run`.

**The failure.** `tenure up` chose free ports, and a moment later found one of them in use. 188 more starts beside 16 of the tests did not bring it back.
We suspected a late program of a pod that was gone, and began the search at a random port. That made it rare and explained nothing.

The clue was the port: the first server's fourth, its memory's, with the three before it free. `up` starts memories first, so another `up` was starting
a server on the same ports. The tests of backups were running, and one restores a pod that has grown from 10 servers to 13. `restore` claimed ports for 13.
`up` then renewed the claim by the pod's first size, 10, and the other three lay open until their programs had started. We confirmed the short claim, and did not
provoke the race itself. A claim now lists every server, which also brings back those of added servers after a reboot.

## Once more

`tools/try-fresh` again, side by side on separate cores of a machine that also ran the audit and the whole of CI. `make test` had a network namespace of its own. Every `make run` settled all shards.

| Commit | Who | Cores | `make run`, with its packages | The tests' packages | The rest of `make test` | Result |
|---|---|---|---|---|---|---|
| a274e96 | root | 10 | 168 s | 62 s | 232 s | Passed |
| a274e96 | A user with sudo | 10 | 173 s | 67 s | 233 s | Passed |
| a274e96 | root | 2 | 311 s | 96 s | About 9 minutes | **Failed:** the audit, by [its own mistake](checks.md#after-late-seals) |
| 97e5ce0 | root | 10 | 163 s | 64 s | About 4 minutes | **Failed:** a held write was never refused. A [bug of the bench](bugs.md), mended in 481c861 |
| 97e5ce0 | A user with sudo | 10 | 166 s | 63 s | 197 s | Passed |
| 97e5ce0 | root, in the earlier clone | 2 | | | 696 s | Passed |
| 481c861 | root, in the earlier clone | 10 | | | About 3.5 minutes | **Failed:** only a link to this section, which was not yet written |
| 53a3c81 | root, and a user with sudo | 15 each | | | 162 and 165 s | Both passed |

## After early failover

The tests had doubled since they were last run on two cores. We ran them on quiet VMs of two AMD EPYC cores and 8 GiB, first one at a time and then as `make test`.

| At a8bda6b, one at a time | Seconds | Of CPU |
|---|---|---|
| The tests on real pods | 1,640 | 870 |
| The simulator's tests | 258 | 351 |
| Planted bugs | 110 | 198 |
| The model | About 190 | About 190 |
| The rest, with the block device | 180 | 135 |

Two at a time, the tests on real pods take 17 to 19 minutes. Building the other tests and computing, which go on meanwhile, take about as long. So to gain
much, both would have to shrink.

| Tried | Result |
|---|---|
| Three, four or six tests on real pods at once | Four took 9 minutes, with nothing computing beside them. But a pod then waits for a core for longer than its timeout, and all four runs failed, some for no other reason. Dropped |
| Each planted bug's search begins with the seed that caught it before | Only the ten dear searches have one, and they were 90 of the 110 s. If it no longer catches the bug, the whole search follows. Kept |
| `sim`, `planted`, `bench-scenarios` and `server-archive` in parts | Nothing on two cores. On many, no test of four minutes is left for all the others to wait for. Kept |
| Fewer seeds on small machines | Not built. It would save about 100 s of CPU in 2,000, and `make test` is to run every test |

Two cores were worth the time, since they put pauses where 32 never do. They found a recovery that could decide an epoch twice, a `tenure rebalance` that never ended and a
`tenure vouch` that stopped too soon ([bugs](bugs.md)), and three checks that were wrong:

- A test killed four processes in turn and wanted all shards on the last one before the tick. Some had moved twice by then, and rightly waited. The four now fall silent together.
- The audit wanted a server that loses one client's value to lose them all. A needless verdict can be undone when only some have gone.
- The quick start's `tenure propose` lost to a needless failover. The test now makes it again, but only after a new verdict.

| `make test`, after `make build` | Cores | Minutes | Result |
|---|---|---|---|
| a8bda6b | 2 | 19 | **Failed:** the four processes, the vouch and the rebalance |
| 39df92e, four runs | 2 | 20 to 24 | Two passed. **Two failed:** the rebalance, and the audit's rule |
| f27c121 with the vouch and the audit mended, two runs | 2 | 24 and 29 | One passed. **One failed:** the quick start's proposal |
| c808253, as root in a minimal Debian 12 | 8, of a busy machine | 1 to build and 6 | Passed |
| d3539c7, as a user with sudo there | 8, of a busy machine | 1 to build and 6 | **Failed:** the README's bench, below |
| The same user, with that mended | 8, of a busy machine | 1 to build and 6 | Passed |

Two more runs on two cores were lost with their VMs. We did not find out why.

The README's bench makes a full pod, whose timeout suits all of the machine's cores. Beside seven other pods and other work it got 2.3 cores of 8, missed every epoch, and left reads unanswered
for so long that the bench called it a lack of progress. That test now claims more than half of the cores.

`make run` and the block device's demo worked for both users, and for root on two cores too. The demo first had to learn to install Python.

## CI in a quarter of an hour

**Problem.** `.ci/run` took 37 minutes on 32 cores. Its steps ran one after another, it built three more releases, and it ended with tests that block nothing.

| CPU from cold, in seconds | |
|---|---|
| The optimised build | 1,450 |
| Its tests | 4,700 |
| Builds for ASan, TSan and libFuzzer | 1,950, 1,200 and 950 |
| The simulator's tests under ASan | **7,900** |
| clang-tidy, a file at a time | About 4,600, from three files |

So the floor is the CPU: about 12 minutes of 32 cores. Each figure is one run on a busy machine.

| Tried | Result |
|---|---|
| Stored files in place of three builds, and no expected failures | Kept. Not timed by itself |
| Steps as a graph, with all that only computes at a low priority beside the real pods | Kept. The cores are then busy throughout |
| clang-tidy on a unit's files joined, and `g++ -fsyntax-only` on each | Kept. `src/pod` takes 57 s and not about 780, and a file alone 4 s and not 11 |
| ASan at `-O2`, or with shorter stacks | 4% and 6% less on two tests. Dropped |
| `-fdelayed-template-parsing`, or jemalloc, under clang-tidy | 8 to 23% less. Dropped for the joined units |
| The idle class for the other sanitizers' builds | They starved, and ended last. Only the lint has it now |
| The builds for TSan and libFuzzer only after that for ASan | ASan's ended no sooner (465 s against 467), and they ended last. Undone |
| The simulator's tests in 47 parts, not 16 | Kept. One test, `MapAfterBlackout.ResumesThoughItsReconcilerChanges`, needs about 8 minutes of CPU under ASan, so its part ends last |

**The aim is missed.** In the quietest run, from cold but with its packages installed, every other step had ended after 14.5 minutes, and that part was still running when the run was stopped at 18.
So what is left is that part, which cannot begin until `tests/sim` has been compiled for ASan as one unit (338 s on a full machine). The simulator's profile is flat, and most of it is beats,
so cheaper liveness will shorten CI too.

## Back under a quarter of an hour

**Problem.** With the last features, `.ci/run` in a new clone took 1,025 s on 32 idle cores. We had no quiet machine, so these are seconds of CPU, each from one run on a busy one.

| Found | Change | Gain by itself |
|---|---|---|
| Each killed pod of a test left its witnesses in RAM, and `tenure up` reads all such folders under one lock. A day of tests had left 5,889 | The tests remove their own | A start took 0.9 s of CPU, and 0.35 with 432 folders |
| `pkg_check_modules` asks about grpc++ many times, at over a second each | Two questions, also for users of `find_package(Tenure)` | Each configuration: 19 s became 2.5 |
| A path in a definition kept two large units out of ccache in a new clone | Only one file of each has it | With the last row, the programs were there after 12 s and not 70 |
| ASan records a stack for each allocation | Two frames, for the simulator's tests | With no frames, 18.2 s became 15.1 on one test. But it then reports no leak. Two were not timed by themselves |
| The lint compiles each file alone, at 2 to 10 s | Through ccache | 2.6 s became 0.01 for a file that it has seen |
| In a new build ctest has no times, so long tests began last | A list of those that begin first | Not timed by itself |
| Sweeps with 32 threads starved the tests with one | They are steps of their own, in the idle class | The ASan step's last test and its sweeps ended within 5 s of each other |
| The simulator's tests were built for TSan, which never ran them | Not built | One of the largest units |
| With nothing in ccache, the largest units got a fifth of a core | Builds go before the tests that compute | Not timed |

| Wrong guess | Result |
|---|---|
| UBSan's handlers make the simulator slow | With traps in their place, 12 seeds took 13.0 s against 12.6. With `-O2` too, 11.9. Without UBSan, 10.4. Dropped |
| Clang, jemalloc or huge pages read a file alone sooner | All within the noise |

**Result.** One whole run, with the optimised build in ccache but not the sanitizers' builds nor the lint, took 23,100 s of CPU. That is 720 s of 32 cores, and the pod of 1,000 servers then runs alone for 67.
It shared the machine with about as much other work, and took 1,436 s. So **a quarter of an hour is an estimate, and was not measured.** The simulator under ASan is still the largest part, and its profile is flat.

## A minimal Debian, for 0.4.0

`tools/try-fresh` as a user with sudo. `make run` and the block device's demo worked. `make test` on two cores of a busy machine took 50 minutes, and found these:

- `ip` knows the names `tcp` and `udp` only with the package `netbase`.
- Two tests of the disk needed root, since their witness lay in `/dev/shm` itself.
- The test of tokens wanted a response from a `Serve` stream that leaves at once. None is promised.
- A plain `make test` linted too, since Make has a variable `LINT` of its own.

One more test failed while the machine's disk was full. The package had 97 dead links, which now name the file in the source, and no recipe for its block device.
Installed in another minimal Debian, it ran a pod, and the block device by the new recipe.

**A simulated test that went by luck.** `NorBesideOneThatHasHeardOfTheChangeAndSoTakesNoWord` needs a server that has heard of a newer map. It heard only if a round still reached it.
On the seeds that failed at 9677ba0d it never had, and so the operator's false word was rightly taken. The test now hands it that round, and passes on 25 seeds of 25, at that commit too.

## A run on a machine that is short of CPU, for 0.6.0

**Problem.** CI took 1,713 s on 32 cores, against a limit of 1,800. On a machine whose host withheld a fifth to a half of the CPU, six suites failed, and nothing in the output said why.

The run had five phases, and each waited for the last job of the one before. It now has three. No gain below was timed, since we had no quiet machine for a whole run.
`tests/lint/test_runner.py` checks the order on a small project, and `ctest --show-only` gave the same 181 timed tests before and after.

| Change | Why it should gain |
|---|---|
| Each build's computing tests begin when that build ends | Before, the cores waited for the largest unit under ASan |
| One ctest runs the timed tests of all builds | The 35 timed tests under ASan and TSan had a phase of their own, as long as its longest test |
| A Python suite's cost is the size of its file, on top of the list of long suites | The list had gone stale: `clients-serve` and every suite of the block device began in the order of their folders |

| Not done | Why |
|---|---|
| Computing on half of the cores while pods run on the other half | The halves share caches, hyperthreads and the host's allowance |
| Splitting more suites | With the longest first, a split gains only if one suite is nearly as long as the whole phase |
| Going by the kernel's CPU pressure during the build | The build runs more jobs than there are cores, so the pressure is high on any machine. `tools/test` prints it, but goes by stolen time and by a probe that asks for every core for 2 s. The probe also shows a quota, and other users' work |

The number of pods falls in proportion to the CPU that is missing. That rule is a guess. Fewer pods lessen the run's own demand, but a host that stops a core still stalls whatever runs there.

## Less under ASan, and the longest tests first

**Problem.** CI took 2,265 s on a host that withheld a quarter of the CPU: 1,409 s to build and compute, 779 s for the timed tests on 7 cores, and 70 s alone.
More than half of the first phase was the simulator under ASan, which takes eight to nine times as long as in the optimised build.

No whole run was timed for these rows, since the machine was never free. The figures come from one earlier run's logs, and from single runs beside other work.

| Change | What it saves |
|---|---|
| Under ASan, `make test` leaves the simulator's sweeps to `make test-all`, and runs 144 seeds of the other kinds beside the usual 200 | That step took 801 s, and ended 147 s after all others. The new seeds take 24 s of CPU in the optimised build |
| Likewise 19 long scripts, and each script's third and later parameters (258 cases) | The 905 cases that stay take 648 s in the optimised build, and all took 1,033 s. The longest part under ASan had taken 577 s |
| `tests/sim` is compiled as four units | As one it took 480 s under ASan, and the next build had ended at 229 s. Four take about twice the CPU |
| The unit tests of `memory`, `consensus`, `ownership` and `pod` count as computing, since they read no clock | 305 s of the timed tests' 8,586 s |
| Tests begin in the order of `tests/seconds.txt`, and `promises-recovery_words` has three parts | That suite took 401 s and began late, and five parts of `stored-opening` began last. The phase took 720 s, where 13 places had work for 660 s |
| 20 timed tests at once on 32 cores, and not 16 | A fifth of that phase. They use 0.6 of a core each |

| Not done | Why |
|---|---|
| `detect_stack_use_after_return=0` | It saves 23% under ASan, but callbacks that outlive a frame are just what ASan is there to find |
| A quarantine of 4 MB and not 64 | It saves 18%, and would miss a late use after a free |
| Mending hot spots | The profile is flat. ASan's allocator has a fifth, and none of our functions has over 2.3% |
| Shorter waits in the timed tests | A pod that is slow to suspect refuses a drain only after 7.5 s. That margin is what lets its tests pass on a bad host |

## Tests under stalls

`tools/stall` stops all or some of a test's processes for 50 to 1,500 ms, about a quarter of the time. Every Python suite ran under it once and most ran twice, beside builds and sweeps that filled the machine.
Nine cases failed.

| Failed | Cause | Mended in |
|---|---|---|
| One drain in `server-archive`, `--restart-map` twice, and `recover` twice | [Waits that a healthy pod could outlast](bugs/healthy-pod-refuses-a-drain.md) | The product |
| `test_so_does_one_bad_disk_and_doctor_gives_the_command` | The list of disks to vouch for rightly changes after a takeover | The test asks for a majority of the sound disks |
| The dashboard's test | An alert is rightly pending while memories are stalled | The test waits until it is quiet |
| `test_a_drain_does_not_succeed_while_its_server_leads` | The server stalled and lost its groups, so the drain rightly succeeded | The test then demands a new ballot in each group, undrains, and goes on |
| `test_no_program_outlives_the_bench` | It counts stopped programs, and saw one that the tool had stopped | Nothing: no host does that |

## The lab as a program of its own

`tenure` linked the simulator, the bench and the driver for etcd, so every server carried them, and
every change to them linked it again. They are now in `tenure-lab`, and `tenure bench` and `tenure sim`
execute the one beside `tenure`. It is not looked for on the `PATH`, where a lab of another release
would start other daemons.

`tenure fault` and `tenure serve` could have moved too, and `tenure` would then link nothing of the
bench. They stayed, since the quick start uses `fault` and should need one package. So `tenure` still
waits for the bench's libraries to compile, though the linker drops the bench's runner.
