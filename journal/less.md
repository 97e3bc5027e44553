# Less

**Problem.** Experiments leave their apparatus behind. All of it had to be built, linted and renamed with the rest, and a newcomer could not tell a tool in use
from one that had given its answer.

**The rule.** A tool stays if the contract asks for it, a test runs it, or a current document gives a figure that it measures. Otherwise it goes, and the
entry that used it names the last commit that has it. For all of these that is d925a2c.

| Removed | Lines | It had answered |
|---|---|---|
| `src/lab/sim/graphs`, `tenure sim --graphs` and their test | 844 | [Which memory graph](memory-graph.md) |
| `tools/scaling` | 193 | [The cost of one server](older-figures.md#the-cost-of-one-server), under the old failure detector. `scenarios/flat.toml` stays |
| `benchmarks/fabric_benchmark.cc` | 175 | [Rings against TCP](rings-against-tcp.md), and [the event loop](loop.md) |
| `benchmarks/greedy_clients.py` | 151 | [What greedy readers cost](shared-watches.md). Tests hold the limits now |
| `benchmarks/bench_capacity.cc` | 149 | [Whether the bench keeps up](bench.md). Every report says so now |
| `benchmarks/age_real_pod.py` | 133 | [Whether a pod ages](simulator.md). `tests/aged` asks that in every run |
| `benchmarks/failover_speed.cc` | 93 | Nothing that a document cites |
| `benchmarks/api_cost.cc` | 89 | [The cost of gRPC's own library](grpc-threads.md), which the daemons no longer use for their calls |
| `benchmarks/starve_pod.py` | 76 | [How the old detector bore starvation](bugs/starved-pod-stays-down.md) |
| `tools/measure-changes` | 24 | [What a change of a full pod costs](pod-map.md#measured) |
| Their lines in the build | 7 | |
| **In all** | **1,934** | |

**What stays.** `tools/map-odds`, `tools/soak`, `tools/sweep` and the `tools/measure` scripts each make a figure of a current document, and `tools/timeline` is how a
slow failover is taken apart. `tools/sweep` looked like a second `tools/measure`, but it makes its own scenarios and a table by the size of the fault, and the two have only the call of the bench in common.
Of the benchmarks, those of the clients, the disk, dropped candidates and the last process stay.

**A wrong guess.** We expected the simulator and the bench to be full of options for the roll call, the head start and the other mechanisms that
[one failure detector](failure-detector.md) replaced. They had gone with the mechanisms, and one comment was left. A search for names that are declared and never used found no dead function either.

**Repeats.** A search for six or more repeated lines found two that were the same logic, and not only the same shape: a fixture that three files of the clients' tests each had,
and the way in which the simulator's two watchers began a watch. Each is now in one place.

**`choose_tuning`** takes a count of cores, and lay in `src/pod` although no daemon called it. It is now in `src/server/colocation`, for those who start a pod on one machine.
We would have put it beside the launcher, but the simulator needs the same numbers for machines that are shared, and must not link the launcher's I/O.
