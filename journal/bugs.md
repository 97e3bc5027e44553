# Bugs found, and what found them

| Bug | Found by | Fix |
|---|---|---|
| An operator's recovery could reuse or undercut an old ballot, when the memories that knew it were the ones lost | Simulator: one ballot proposed two records at one position | A recovery's round is at least the pod's age in milliseconds |
| A host that started a new incarnation erased its witness before it wrote the new one. Killed between the two, it had none, and would have taken an old copy for the files of a clean stop | `Crash.AKilledStartNeverMakesOldFilesLookTrustworthy`, when TSan widened the gap | The witness's label and counts change in one write |
| A witness in nearly full RAM storage refused every write while its idle half held the room | `Volume.AWitnessWithoutRoomRefusesAndRaisesNoSignal` | It takes back the idle half first |
| A process that was paused or slowed took stale signals for a sign that its clock was ahead. If the others then died, it sealed every epoch late, for ever | Simulator: a lone survivor 100 ms behind | Alone, a process keeps only a correction that has stood for 16 timeouts |
| Nothing woke a leader when the roll call ran out, so a seal could wait for the next beat and miss its epoch | Simulator, with epochs shorter than beats | A timer for the end of the roll call; and one beat does for all the ticks until the next |
| A recovery that could not read the last checkpoint dropped the index, and so all history, though the memories had it | Simulator: epoch 1 did not read back after a power cut | It reads the log from the start, as far as it goes |
| With a majority of votes but the log since the last checkpoint damaged on all of them, a group took new ballots for ever and `tenure recover` refused to help | Simulator: rot on one memory and a wipe of another | The group says so, rests between tries, and can be recovered |
| Two processes kept a withdrawn claim fresh for each other in their summaries. If its ballot was above the real leader's, every call for the group went to the wrong process, for ever | Simulator: a group sealed on time, and no watcher heard of it | A claim travels with its age |
| Once one epoch was late under load, all were late for ever: each question about any epoch but the last replayed a whole segment, and watches queued behind them | `stale-and-torn` without its faults; `majority-dies` on a busy machine | Tables keep an undo list, three earlier ones stay at hand, and one read of a segment answers all who wait for it |
| A memory that lagged, and needed old entries that only a dead member still had, never caught up. If the majority needed it, the group stopped | Simulator: rot on one memory and the death of another | It skips to the checkpoint and keeps an explicit gap; in a takeover, only after leaving memories out has not helped |
| A memory chosen by a recovery, but down until it was over, was taken for damaged because it held no record | Simulator: a group refused with a majority up | After a recovery, a member that has kept its incarnation votes |
| A leader that had lived through a few checkpoints kept three old tables that nobody asked for, which doubled its heap | The aged pod's test | At a checkpoint it drops those more than 32 epochs old |
| A stranger could make a process buffer a request of any size up to 512 MiB, through the health service | `tests/server/test_limits.py`: 417 MiB | A quota of 128 MiB on gRPC's buffers |
| A flood of connections used up a process's descriptors, and gRPC then stopped accepting | `tests/server/test_limits.py` | The process accepts for gRPC, and keeps half of the table back |
| `make dist` copied the libraries, but the programs did not look there: `$ORIGIN` was mangled on its way to the linker | `tests/server/test_deploy.py`, which asks `ldd` | CMake's own `BUILD_RPATH` |
| `up --port` with impossible ports left the parents of its directory behind | `tests/server/test_up_and_down.py` | Ports are checked before anything is made |
| A group that refused logged a line at each change of its reason: 4 million in three minutes | A pod of 1,000 servers on a swamped machine | At most one line a group in 10 s |
| The client library put every `UNAVAILABLE` entry to a second server, which doubles the load of a pod that is merely overloaded | Reading the client after a collapse in `majority-dies` | Second opinions come out of an allowance |
| Under gRPC's `poll` strategy a client could find no standby connected, and wait until its own server came back | `majority-dies` with that strategy: failovers of 1.5 s | A ping waits on each standby that is not connected |
| The bench's load fell seconds behind at 10 million moves a second, and the report still said "no missed epoch" | `bench_capacity` | Candidates lie in the order of the walk, and a report says when the bench did not keep up |
| A dozen busy clients in the bench starved each other, and the pod was blamed for every epoch | `stale-and-torn` without faults, and a profile | Abseil's deadlock detector is turned off |
| A `hold` that was shorter than the wait for the next write never paused its process | Reading a report of `stale-and-torn` | It waits only if a tick comes in time |
| In the design and the first draft, heirs counted towards an ordinary majority once all members had answered a takeover, so one rolled-back disk could let two values be decided | Writing the Spin model, which then gave the run ([model.md](model.md)) | A quorum is a majority as themselves, or every member as itself or an heir |
| On a machine busy with other work, a small pod went on trying to spin, lost its turn on the cores, and missed epochs that it met over TCP | `one-decision` on both carriers under load | The pause after a preemption grows, up to 2 s |
| An interrupted recovery left its record on a spare memory, and the old log resumed when a missing disk was found. Any later takeover that heard the spare preferred that record, and dropped all that had been decided since | Review; `AnInterruptedRecoveryUndoesNothingThatIsDecidedAfterIt` | Between two branches the higher ballot wins, not the younger branch |
| A read of history that met damage on two memories waited for a dead third, instead of going back to the first | Simulator: an old epoch was unavailable | After each entry found, the promptest source is tried first again |
| With a cell's groups spread over its processes, the one that answers for a group without a leader could be last in line for it, and not know for seconds that it needed recovery | Simulator | The speaker takes its turn second at the latest |
| A process that was told to stop destroyed its logger while the gRPC thread could still log, and might crash on its way out | TSan, on real pods | Stopping drains the log's queue and keeps the logger |
| A confirmed recovery forked the log, but after a change of leader or a repeated call the operator was told that none was needed, and never learnt what was lost | The outside audit, on a swamped machine | Checkpoints record the last loss, and any leader reports it |
| With messages cut round a whole cell, calls across the cut hung, an epoch was missed, and live processes lost their shards | The outside audit | The would-be rescuer stays as a visitor, and queries are referred to it ([liveness.md](liveness.md)) |
| When mail moved to another memory, a reader could look there for letters that had been written only to the old one, and lose them | `CutMessages` in the simulator | Recent letters are copied to a new carrier |
| One read of history that waited for a memory which had just died held up all old epochs of its group, for as long as the slowest recent answer allowed | Simulator: an old epoch was unavailable with a majority up | A second read may start once the first is overdue |
| Under heavy load a leader's beats waited behind long steps, and it was deposed | `full-churn` at 5 million values a second | A step's work is bounded. Beyond that load it still happens ([hot-paths.md](hot-paths.md)) |
| All the scrubs of a process read at the same moment, every 2 s from its takeover, and made a lone survivor miss an epoch | A pod on 48 machines ([real-machines.md](real-machines.md)) | Each starts at its own offset |
| A status showed healthy groups as leaderless wherever a cell's first server was not its leader | A pod on 48 machines | The question waits for news of the cell |
| Every command took 3 s when servers had names and DNS did not answer | A pod on 48 machines | `tenure` uses the system's resolver |
| In the middle of a change of members, with the old set present only through heirs and the new set through a majority, a group called itself hopeless and an operator wrote off epochs for nothing | Simulator: a recovery without need | Each set is judged by itself |
| The C++ table of primaries ignored shards that were added after it was made | Reading it, after the bench's checker had tripped over added shards | It grows |
| A recovery could be decided by spares alone. If a missing disk returned before the fork had reached an old member, both branches were live | Review; `ADiskThatReturnsDuringARecoveryLeavesOneBranch` | Old members that answer stay members, and a fork needs all its members, to be decided and to be adopted |
| With the clocks set back over a power cut, a recovery wrote off too few epochs, even where the log showed the clocks to be wrong | Review; `IsRefusedWhileTheClocksAreBehindTheLog` | It refuses then, and counts from the later of the clock and the last seal. A step back that the log cannot show remains an assumption |
| Members that all lacked a piece of history counted as whole, and the group showed no trouble | Review; `NoMemoryIsWholeWhileHistoryIsLost` | The scrub remembers the loss until it is mended |
| During a takeover, a group's status showed epoch 0 and its first memories | Review; `ShowsWhatTheSurveyFoundDuringATakeover` | It shows what the survey found |
| With one cell of six cut off altogether, a watcher tried servers at random for the overdue groups, and missed 10 epochs in 5 cuts | `tenure bench`, cutting `neighbors:0` of 48 servers | A ping names the groups that its server is near, and the detour goes there |
| A client stayed with a server that was cut off and said so, and its calls hung until the cut healed | `tenure bench`, cutting `leader:0` | It leaves a server that is not ready |
| A program whose code ended just short of a page could not be loaded: mold 1.10 began its RELRO range on an unmapped page | The client's tests, by chance | What follows the code starts on a page of its own |
| `tenure fault undo` straight after a `tear` could leave a host dead: it had seen the trap, and killed itself after `undo` had found it running | The outside audit | `undo` restarts every host whose trap was set |
| A checkpoint's bytes changed without a new format version, and a leader that could not follow the old log tried again about 200 times a second | An older pod on 48 machines | Both format versions are raised, so a host refuses old files at its start; such a leader rests for a second |
| A process with an old map, cut off in a cell whose disks were all lost, could be told to recover a group that had moved away, and start a second branch | Reading the code | It refuses while nothing outside its cell answers. Asking for a live process there stalled 18 of 3,000 seeds; a memory, which holds a notice of the map, will do |
| The ports of servers added to a local pod were not claimed, so another pod could take them while it was down | `test_changes.py`, among other tests at once | They are added to the pod's claim |
| History that had been given up for lost, and then came back on a remounted disk or a former member, was not copied until the scrub came round | Simulator: a memory counted as whole, and was not | The scrub looks again when the memories in reach change |
| On a busy machine a `hold` gave up on a leader's write half an epoch after the tick, and was a mere pause | `test_scenarios.py` at a load of 250 | For a leader it waits up to half of its time |
| A decision was on two memories of three, and one's copy in the log rotted. The other still had it in a buffer, could not know that it had won, and wrote over it | Seed 1,489,445 of a million | A record names the entry before it by checksum, so that copy goes into the log |
| A recovery under a clock set to before the pod began reused a ballot | Seed 1,821,839 | Recovery is refused before the first tick |
| The audit took a true majority for a false one: its "old" copy of a host's files was under 250 ms old, so the witness still held every later change and the host rightly kept its vote | `audit.py --seed 9301 --servers 5` | The copy is now a second old, as a scenario's is |
| A group that was moving missed five epochs when messages between its cells were cut, or stopped moving | A simulator test that cuts at each step of a move | A visitor relays, and errands are given up with their relay |
| Once a group had lost some history it counted as leaderless, so no server of its cell could be removed or replaced, and `doctor` said to wait | Reading the refusal's message | A status tells *filled* memories from *whole* ones |
| The alerts for a group that has stopped, or needs recovery, could never fire: only a leader reported a group, and such a group has none. Their tests fed them made-up series | Running the dashboard and the rules in Prometheus against a real pod | A process also reports the groups that it is refused |
| A dead memory that had the only sound copy of some entry was never replaced, for its successor waited to become whole | Simulator, ten seeds of a million ([stalls.md](stalls.md)) | After the grace time that entry is given up, and fetched if the memory returns |
| History that one leader had given up was unknown to the next, so a memory counted as whole until the scrub came round | Seed 217,226 | It stays in the gap that the memory's records name |
| A process rested for ever at a log that it could not load, if the memory that had it was attached again in the same step | Seeds 2,125,687 and 2,402,787 | The survey reads the log, and nothing is remembered but the ballot that failed |
| A group called its log damaged when reads of it had only timed out | A pod on a congested network | The same; a timeout is called a timeout |
| Every process in line tried a log that it could not decode once a second, and logged each try | An older pod on 48 machines | The rest doubles, up to 5 minutes |
| A takeover failed for want of an entry that a lagging memory had in a buffer, and that the newest record named | Narrowing one of the simulator's excuses | It is loaded from there |
| `tenure recover` was refused for ever where the only other cell was led by a neighbour of the speaker | Seed 2,147,550 | A claim on a group of another cell shows that the cell is heard |
| A process that followed another's clock stayed up to a beat behind it | Seed 2,908,315 | It beats a little sooner, and so finds fresher samples |
| One lost request failed a read of history, and all reads of that segment for four beats more | Seed 2,915,237 | A memory that is in reach is asked twice, and a failure is told once |
| A recovery left out a memory that had come back since the survey, and so could be needless | Seed 3,412,775 | It asks every memory of the cell |
| Operations through a place that a rescue gave up neither ended nor timed out, and a moving group stopped for good | Seed 3,057,391 with `--changes` | They time out |
| A decided map lay unseen in its log if its proposer died and its warning was lost | Seed 3,021,574 with `--changes` | Speakers look at the map's memories once a second |
| The map's log had no quorum among the memories that an old map names, and only that log had the new map | Seed 3,049,652 with `--changes` | Decided maps are read from the log without a quorum |
| After `--restart-map` had forgotten a change, shards stayed with forgotten candidates, and a process that knew of forgotten servers ignored all later maps | Seeds 3,017,103 and 3,058,889 with `--changes` | The first seal under each map checks candidates; such a process stops, to be started afresh |
| A recovery by a process whose time followed a clock that was far behind wrote off too few epochs, where no record was left to show it | Seeds 1,889,754 and 4,011,255 | Hosts tell their time, and it counts from the latest |
| A recovery did not hear a memory that had started a moment before | Seed 4,147,528 | It gives the silent four beats |
| A group whose only record named servers that were since removed could never be recovered | Seed 4,059,921 with `--changes` | Removed servers count as lost, not as silent |
| A damaged notice of the pod map was never written again | Seed 4,012,810 with `--changes` | Whoever keeps the notices checks them when a memory starts |
| `make test` failed for anyone but root: a test put a packet filter on a TCP socket, which newer kernels allow only to root | `tools/try-fresh FOLDER sudo` | The socket demands a time to live that no packet has |
| A wiped memory had no vote for the whole grace time if a dead member might have the only copy of some entry | Seed 5,463,409 | It passes over what is out of reach, and votes |
| A process that was cut off tried three exchanges one after another, a second each, and its watcher was over 4 s late | `Exchanges.WatchersFindAWayRound…` | Only the first exchange is given that long |
| Past its ceiling a pod fell to a few percent of it, missed every epoch and took shards from live primaries | `full-churn` with more shards | [Admission](admission.md) |
| A busy client took its busy server for dead, and gave all its calls to the next, again and again | Printing the clients' moves beside a stall in which no leader was late | Grace in proportion to what it carries |
| Replaying a segment did not count towards a step's work, so one read of an old epoch could make a leader late | Misses at the same moments on three machines, with the same seed | It counts, and in a large group waits for the slack |
| A process that had once led kept a leader's RAM for ever | `tools/soak` | [jemalloc](flat-memory.md) |
| A test's clean-up killed the pod's daemons before the pod was asked whether any had crashed. It passed only while they were slow to die | The dashboard's test, once a process had fewer threads | The clean-up comes last |
| Two reads of history that waited for dead memories held up all others | Seed 6,017,501 | Up to eight may be overdue |
| A recovery went on without a memory that had restarted and so refused its one request | Seed 6,039,207 with `--changes` | It ends, and the next attempt hears that memory |
| Where beats are rare, a process whose clock was 7 to 40 ms fast never answered a roll call, so every seal waited its longest | 1,000 servers on 50 machines, whose clocks drifted apart | A beat may be two pulses early ([real-machines.md](real-machines.md#a-clock-a-little-fast-never-answered-the-roll-call)) |
| In a cell with two leaders, queries from the rest of a large pod waited 180 ms for a route | Every fifth epoch of `thousand`, and a trace | The hub names each group's leader there |
| A query kept to a dead leader's claim though the hub had named the next | Epochs that settled in just 200 ms | The newest leader that is not dead |
| A hub that asked 87 cells in one step found them silent at its end, and 326 rescues began | A trace of `thousand` | Fewer at once |
| A death that one process had vouched for fell a millisecond short at the next | The epoch of a mass fault moved few shards, whatever the timeout | `Roster::backdate` |
| A buffer's head longer than the first read would have passed for torn, after some 600 recoveries | Reading, while shortening that read | It is read again, whole |
| A speaker's pulse was not written if it had just looked at the board again, so leadership never came to rest | Seed 484, once the simulator drew rare beats | It is written unless it has just been |
| Takeovers failed for ever if the newest record had reached only a spare: the survey saw it, and the takeover did not ask there | Seed 8,207,758 | It asks there too |
| A proposal for a later epoch was given up late by as long as its process had been paused | Seed 8,616,107 | Its patience counts from the tick |
| A real process never heard that a restart of the map had forgotten servers, and so ignored every later map instead of stopping. Only the simulator's did | Reading the way from the Node to the daemon | The driver passes it on, and an observer has no default for it |
| The documents promised 2,048 watches for each process, which takes 256 | Reading the documents against the code | They say 256, and a test holds the process to the figure that it finds there |
| A process that lost its core between reading the two clocks at its start ran ahead by that long for a minute, and sealed 3 ms before the tick. A large pod's roll call had hidden it | The bench's check of ticks, after 501 restarts on a full machine | The clocks are read again until nothing came between them |
| With the wrong `--ca-file`, a command printed a line of gRPC's every 40 ms, and with none it blamed the addresses | Trying the commands as a new user would | One line, which names the flag |
| The Python client's instructions failed on Debian 12, whose pip installs only into a virtual environment | The same | They make one, and a test runs them and the volume example's |
| The dashboard's panels lacked `overrides`, which Grafana's schema requires | Checking it against the types of `@grafana/schema` 13.2.3 | They have it |
| A rescuer that stopped being its own cell's speaker was heard by nobody, so calls for the rescued cell waited until they were late | Epochs of 184 ms in `thousand`, a second after the fault | Followers subscribe to rescuers |
| After the whole machine stood still, the first to wake deposed leaders, and late samples set clocks back | 21,525 needless failovers in a calm `thousand` | Nobody suspects just after oversleeping; a clock goes back only on lasting evidence |
| With rare beats, a beat that the one board had acknowledged died with it, and its process lost its shards | `amnesia` on 8 cores | [Nobody is called dead until they have been woken](bugs/beat-dies-with-its-board.md) |
| A moving group was given to its new cell while its last change of members was the newest record. A takeover could then need an old member that it could not reach | Seeds 10,017,628 and 11,141,845 | The map waits for a later record |
| A restart of the map that had forgotten servers stopped each process that read it, which then found the old map in the notices, for ever | Seeds 11,071,335 and 11,321,180 | It writes the notices before it stops |
| A large pod that had been starved stayed down, because timeouts stretched only from a quarter of a rare beat | A CPU hog beside 600 servers | [Narrowed](bugs/starved-pod-stays-down.md): they stretch sooner, and the late rest |
| The tests' search for daemons failed if any program on the machine ended at the wrong moment | Running more tests at once | It passes over that program |
| In a pod with a hub, two pauses of a process passed for starvation, and it was slow to find the dead | Seed 13,031,295, minutes after the change that caused it | One late beat counts for less |
| With epochs of 5 ms, a server's own watch gained so little with each round that it took 2 s to catch up | Seed 13,144,041 | It asks the leaders sooner where epochs are short |
| A moving group was given to its new cell while one member still lagged behind the move. When the other two were wiped, it waited for old members that it could not reach, and allowed no recovery | Seed 14,030,538 | The map waits for every member that works |
| `tenure up` once found a port in use that it had just chosen | `make test` in a new Debian 12 | A restored pod gave up its claim on the ports of servers that had been added, just before it started them. It now claims every server's ([build.md](build.md#the-final-code)) |
| An accented letter outside quotes in a TOML file was undefined behaviour, inside toml++ 3.3 | `fuzz-scenario` | Its test for white space is compiled to answer no there |
| A leader that was over an epoch late sealed the newest epoch, and dropped the proposals that it held for those before, though their primaries were alive | `test_an_epoch_that_is_full_is_refused_with_a_pushback_and_is_still_sealed`, on a machine that was compiling | [One record decides them](late-seals.md) before the seal |
| The simulator's check wanted the last process to finish its own removal, and to go on settling | Seed 17,096,391 | It must settle alone, and the removal must finish once a second process starts |
| `tenure recover` said that no group needed recovery, and exited 0, when no process had answered for the groups that did | Its test, with the pod's programs stopped at random for 100 to 600 ms | It looks again for 3 s, then names the groups that it cannot judge and exits 1 |
| After a fault just before a tick, the hub stayed subscribed to dead speakers and named them as leaders, so watchers got epochs up to 150 ms after their seals | Timing a watcher, and not only the seals, in the simulator | [It gives up on an overdue speaker](bugs/seals-on-time-and-watchers-late.md), and a new one greets it |
| Where servers had names, the first signal to each peer and the first answer were dropped while the name was looked up, so live cells were found silent in every mass fault | A trace of 1,000 servers on 50 machines | [Names are looked up ahead](bugs/seals-on-time-and-watchers-late.md#names-were-looked-up-too-late) |
| A process that led very many cells got to one call in each step, and so refused most calls as overload | `last-of-thousand`, and a trace of why calls failed | [Calls have their own budget](real-machines.md#the-last-of-a-thousand-refused-its-clients) in a step |
| The bench paused a held process as soon as its trap sprang, so some or all of the writes that it reported caught never reached a memory | A trial as a new user would make it: no stale write was refused. Then 2 of 16 runs side by side had none, and 10 of 48 more had too few | It waits until the process has ended that step. All of 48 runs then had every write refused |
| A process that was paused in mid-step judged calls that came afterwards by the time before the pause, and refused proposals for the next epoch as "over 64 ticks away" | The outside audit, with seed 1: a process that had just started stood still for 10 s | A step that is an epoch old takes no new call. The record could also be explained by stale news setting a new process's clock back, so a refusal needs its own clock to agree too; that part has no test |
| One process whose clock was an hour ahead sealed that hour, when the step had lasted a minute or when it was alone | A review that kept a clock wrong for 80 s. The simulator's runs last a second, and its oracle excused any seal that the worst clock could explain | [Ticks come from a majority of the memory hosts' clocks](clocks.md) |
| A group whose log was ahead of time decided nothing until the time came, and `status` said that all was well | The same review. No check ever set a clock right | It goes on at half pace, and says so |
| A process that had stopped for a restarted map got the old one from a peer as it came back, and stopped again, for ever | `LostMap`, once a change of clocks kept all from stopping together | A process that starts reads the notices before it asks a peer |
| A repeated proposal was `REFUSED` although an earlier try had won, or was waiting at the leader and then won: after a drain, after new candidates, or 64 ticks ahead at a process whose clock was 2 ms behind | A review. Every checker gave each call a tag of its own, so none ever repeated a call across a change | [A refusal needs the leader's word](refusals.md). `Refusals.*` |
| When a server got a new address, its peers destroyed their dialers for it while the loop still held those dialers' timers, and died of it, again at each start | An operator's trial of `server replace --address`. No test gave a server a new address, and ASan ran on no pod that changed | [The loop holds no callback of its own](callbacks.md): a timer or a watch is a member of its owner |
| A read token's 250 watches, begun together, had the leaders build 250 whole tables between two beats, and a healthy server lost its shards. Large reads could do the same | A review that attacked the API. No test had opened many watches that had anything to send, and work costs no time in the simulator | [Watches share what they fetch](shared-watches.md), old tables are rationed, and a leader answers a slice in each step |
| A proposal was `REFUSED` as too far ahead and then won, when a repeat of the query reached the leader once the epoch was near | Simulator, once a new kind of fault had shifted its seeds. It needs a repeat that straddles the 64th tick before the epoch | [A proposal that has been sent is never refused](refusals.md). `ALateCopyOfAQueryDoesNotMakeARefusedProposalWin` |
| A process whose cell had too few memories to give it the time kept the wall clock that it started with. If that was before genesis, it never rescued | The simulator's first runs with clocks that are hours off (`--kind clocks`, seed 2403) | It follows its own clock until the memories answer, and a time long before genesis does not pass for a pod that is starting |
| A watch of one server's shards could miss that it had lost one. Two streams began at "the newest epoch", and the second's first list, which names only what is held, was taken for the next epoch's changes | A review. The fake pod had no filter, and the simulator's watchers use one stream | A first list follows on nothing. `Watch.TellsAServerOfALoss…` |
| After a recovery both libraries' tables stopped for good, for every group, and went on answering. So they did with a retired token, or when no server had room | A review. Tests asked whether the watch ended, and never what the table said afterwards | [A table judges its own age](stale-tables.md), and begins again after lost epochs. `PrimariesTest.*`, `test_stopped.py` |
| A watch that its server had no room for never tried another: each new try gave the server its time again, so it was never overdue | The first test in which the refusal lasted. The old one refused once | Only a new server is given time |
| Clients froze when only added or replaced servers were alive | A review. Every test of a change made its clients afterwards | A ping lists the servers when the pod map has changed |
| The bench passed a pod that took a whole cell's shards for one cut server, one whose group had stopped for good, one with no readable history, and one in which one acknowledgement of five decided | A review that broke the pod on purpose. Nothing had ever run the bench on a pod that was known to be wrong | [Narrower excuses, a rule for progress, and a last trial](stricter-bench.md) |
| With syncs of 0.5 s under a majority, a group settled nothing: operations timed out and broke their grants, takeovers ran out of time, and `doctor` blamed the network | Capped disks on separate machines. No simulated sync took over 0.5 ms, and the bench had no such fault | [The host says what it still has](slow-disks.md), and `slow-disk` is a fault everywhere |
| While records took longer than an epoch, members never changed and no checkpoint was written | Reading the code for the above. No test asked for a repair while seals were late | Every fourth turn is the leader's own |
| With no token and one connection, a stranger took a process to 1.5 GB in seconds or stopped its API, by resetting streams or by an endless header | A review that attacked the API. The tests sent random and oversized bytes, but never a well-formed flood, and we had taken gRPC's quota to cover all that it holds | [gRPC is served over nghttp2](nghttp2.md), under limits of our own |
| `/readyz` said ok while the API was dead | The same review. The probe passed only through the Node's thread, and no test had stopped one thread alone | It passes through gRPC's too |
| 256 idle health watches locked out every other health check, and idle connections every new client | Looking for the siblings of those. The test of many connections asked for service only after the flood had ended | The oldest stranger gives way |
| `tenure status` and `doctor` died of SIGSEGV at exit, with TLS and host names, and so could any program with the C++ client: exit tore OpenSSL down under a thread of gRPC's that had just resolved a name | A review, in 9 runs of 150 on 2 cores. Every test with TLS used addresses, which need no resolver | [The client library keeps OpenSSL to the end](callbacks.md#a-thread-that-outlived-openssl) |
| The pod map's log never replaced a dead memory, and nothing showed it. After three deaths, one at a time, the pod could never be changed again | A review. The simulator brings every memory back after a storm, and its operator restarts the map without being asked | [The steward surveys it](map-repair.md), and reports |
| A process that started alone did not find groups that had moved to servers which its first files did not name, or to a cell that had none in its map | A review. The simulator's lone survivor always had every memory up, its own cell's included | [It keeps the newest map, and reads the notices of cells without groups](map-repair.md#a-process-that-starts-alone) |
| With all disks full, no backup could be taken, and after a change of leader no epoch could be read | Review. Tests filled one disk at a time, and the simulator asked for reads only once all had mended | [A leader that only reads](full-disks.md) |
| A clean stop on a full disk cost the memory its vote, so moving to larger disks ended in `tenure recover`. A host that started on one could not read its logs | The same. No test stopped a host whose disk was full | A reserve on the disk, and the journal laid over the logs |
| The scrub began at byte 0 with every grant, at 64 KB/s, so in an old pod it never reached recent history | Review. Every test's log fitted in one step | [Its progress is kept in the memory](scrub.md), and it is paced by its round |
| After a power cut, one machine that stayed dead stopped its groups for good, and the only way out gave up decisions that were on four disks of five | A review. The simulator's oracle knew the same rule, so it took the refusal for right, and every test of real processes brought all machines back | [The restart-rollback quorum, and a vouch](power-cuts.md) |
| A recovery gave up the last record though a majority still held it, and values decided at once though its own log had them | The same review. Checks asked that lost epochs be unavailable, and never that as little as possible be lost | [It keeps both](power-cuts.md#what-a-recovery-keeps), and the simulator reads back each instance of a lost epoch |
| One clock that was ahead sealed epochs on three disks, those were lost, and a recovery decided the epochs again | A review. No run had both a lasting wrong clock and a lost majority | [No minority of clocks can seal](clocks.md). If most were ahead, `recover` and `restore` take `--after-epoch` |
| Just after a recovery a value could be decided 132 epochs ahead of the clock, and a second recovery wrote off only 68 | Asking what else the count of 68 relies on. Simulated clients propose only near the clock's epoch | Epochs that were written off bring no later ones within reach. `Loss.EpochsThatWereWrittenOff…` |
| Just after a recovery, others who had stood for the group took it over needlessly | Looking for a duel that a review had seen. The simulator counted no ballots while lost epochs passed | [They rest first](power-cuts.md#wrong-guesses). `Recovery.IsFollowedByNoOtherTakeover` |
| SIGHUP killed both daemons | A review that ran a pod as an operator would. The tests sent only the signals that the documents named | It [reloads the keys](keys.md) |
| Clients' `pod.json` held the admin token, and failed when it was copied | The same review. The one test of `init` moved the servers' folders, and left the clients' files where they were | `admin.token`, and a path that counts from the file |
| A leader confirmed with a read of no bytes, whose key a card does not check. On real hardware a deposed leader would have given stale reads | A trial with libibverbs on Soft-RoCE. Every check ran on our stand-in, which did check it | [It reads one byte](cards.md), and the stand-in checks no more than a card. Planted as `kConfirmWithNoBytes` |
| Takeovers, probes and notices relied on short reads, and heartbeats shared a connection with writes that can be refused. A card allows neither | The same trial | [Fixed regions, and two connections to a place](cards.md) |
| A host that served heartbeats but granted nothing was reported as "catching up" for ever, and was chosen as a spare for ever | `SuchAHostIsNamedAndReplacedByASpareThatIsNotOne`. The stand-in could only stop whole, and random faults end too soon to show it | A probe on the groups' connection |
| A takeover waited for a dead memory to time out, when a refusal in another group had flushed its reads of the live ones | `LostBoard`, once an unrelated change had shifted its dice. It needs a duel and a death within one timeout, and untimed seeds allow the wait | [What was flushed is asked again](cards.md#what-went-wrong-on-the-way) |
| The dist folder carried a copy of libm, which must match the machine's C library, if the builder also had `libc6-i386` | Reading the folder's list of licences. The test allowed any library to be a copy | A library's package is found by its whole path |
| On a slow disk a memory host fell silent at a read of history, and leaders duelled | Capped disks on 16 machines. `slow-disk` delays our syncs, and not the file system's journal | [A read notes no time of access](slow-disks.md#what-a-real-disk-added) |
| Over full disks, status counted votes that could not be cast, so `doctor` said that a stopped group could lose two more memories. It also said to start the pod map's hosts, which ran | Full disks on 16 machines. Tests read only its first finding | A full disk has no vote in the status, and the remedy names it |
| For up to 64 beats after a disk had room again, each takeover won its grants and then gave up for lack of room | A trace of the simulator. Its checks ask for progress, and do not count ballots | A grant is newer word of the disk than the host's last info |
| A C++ client that had lately fetched a table or changed servers waited about 1.6 of the pod's timeouts for a silent server, and heard of failovers 35 ms late | Timing a table whose server died against one whose server lived. While shards moved only at ticks, the wait for the tick hid it | [A watch has its own patience](client-failover.md#when-failovers-do-not-wait-for-the-tick) |
| The Python client waited out its silence for pings that had already failed, and `close()` waited for the next ping | Reading it against the time allowed after an exit. Its tests ran with short timeouts, so the waits were short too | It waits only for pings that are still open. The test's timeout is an hour |
| Both libraries gave the clocks' time as the pod's, so a caller could not find an open epoch in a log that was ahead of time | Reading the two fields of `Status`. Only `tenure propose` had been tried on such a pod, and it had its own sum | `coming_epoch()`, which the command now uses |
| A Python client that every server had refused could stay unconnected for a minute and more after they were back. Its pings failed at once, and gRPC carries a new connection on only while some call waits | `test_a_retired_token_is_named`, once. Other tests used gRPC meanwhile for their own ends, which carried the client's connections on too | After a fruitless round its pings wait for the connection, as the C++ client's do |
| The bench's watcher of a server that had restarted could stay unconnected to the end of the run: each try failed at once, and its poller carries a handshake on only for a call that waits | `test_every_server_watches_its_own_shards_through_a_mass_fault`, by its count of what never finished. No smaller test restarts a server under such a watcher | Those watches wait for their connections |
| The bench called 98,774 failovers needless when groups resumed a minute after a power cut, and renewed the tokens of servers that had restarted meanwhile | A run on separate machines. In every scenario groups resume within the second for which a fault excuses | For a second after a group resumes, any fault since it stopped excuses a `Failover` |
| After a power cut `doctor` printed a different `tenure vouch` for the groups, for the pod map and inside the first group's reason, and none need cover all | Following it on separate machines. The tests had one cell, or only the map waiting, and built the command themselves | One command names every memory that any log waits for. The test runs what is printed |
| `doctor` said how many more processes and memories could be lost while groups refused | Reading its output in an outage. Tests looked at its findings and its exit code | A pod with a group that does not decide has nothing to spare |
| A dead memory host's last gauges were exported for ever, and a pod with no process left raised no critical alert | Killing them under Prometheus. Each alert had a test that it fires, and no outage had a test that some alert does | `tenure_memory_up`, `TenureMemoryDown` and `TenurePodDown` |
| An option of 64 bits took -1 as the greatest number, and any took 010 as 8. A shard could be given one candidate three times | Typing them. The tests of bad input were of files and requests | One check on every unsigned option, and one in `Change` |
| A dead memory was never replaced while its group changed leaders more often than `replace_after_ms` | The simulator met it, and its check was made to wait longer. `DeadMemory.IsReplacedThoughNoLeaderLastsForTheWait` and the act `leaders_keep_changing` now hold it | A new leader counts from when its process first found the memory silent |
| A group whose memories died during a takeover, with one disk full, said that it lacked only room, and took no `recover`, until `replace_after_ms` had passed | One seed in 15,000, which then passed because other changes had shifted its dice. The test for it killed the memories only after the takeover | A leader serves history only while all that its survey heard are still there |
| The test that a cell goes back from two leaders to one never had two | Counting them. It asserted only the end | It splits the cell's memory links, and asserts both |
| A leader that was cut from the memories, but not from messages, took its healthy cell-mates for dead | A scenario with that cut, once the bench stopped excusing every server under one | A verdict needs a judge that reads the board, and an ignored probe ([failure-detector.md](failure-detector.md)) |
| A process whose cell had lost its memories and its other processes at once rescued nobody, since mates that it could not judge still outranked it | `MapRepair.ALoneProcessFindsGroups*`, before the new detector was merged | Those who ignore probes do not count |
| The simulator and the bench called it needless when a group that had long been stopped renewed the tokens of restarted servers | A blackout, once seals no longer waited | Both excuse that |
| With a timeout of two beats or less, status showed live processes as down, so added servers stayed joining for ever | One seed of `--changes`, once new gossip had shifted its dice. No check compared status with the truth | Status allows for the age of the last read of the board |
| The bench called 60 early reads stale after a power cut. A late leader decides held proposals ahead of its seal, and the checker took one that a read had shown for a value in force | A run on separate machines, in which two leaders deposed each other between that record and the seal. In every scenario the seal follows within a round trip, sooner than a second read can | Such a value counts as decided, and not as in force |
| An option of 64 bits took -1 as the greatest number, and any took 010 as 8. A shard could be given one candidate three times | Typing them. The tests of bad input were of files and requests | One check on the unsigned options of all commands that talk to a pod, and one in `Change` |
| A process that was told of its own exit would have denied it, been corrected, and denied it again, without end | Reading the code, while looking for the next | A reply gets no answer |
| A peer's proposal for epoch 0, which no process sends, made a leader go to its memories again and again | The fuzzer of a whole process, once messages could lack fields | It is dropped |
| A process that was told of its own exit denied it, was corrected, and denied it again, without end | The fuzzer of a whole process | A reply gets no answer |
| Promise 4: a lone process whose own cell's memories had died left a rescued cell to its dead rescuer for ever. It could read no board, so it never condemned that one | One seed of `--changes` in 12,000, by a message that outlived its sender. Lone survivors were otherwise new processes, which know of no rescuer | Such a process defers to no rescuer that ignores its probes |
| `--changes` wanted a move finished while its group rightly waited an hour for an absent disk | Two seeds in 9,000. The fault was the check's | The simulated operator ends that wait, and the move must still finish |
| A memory host that was killed just after its first move to the archive, and started again without `archive_dir`, crashed at the first read of that history | `test_archived_history_is_read_refilled_and_backed_up_after_crashes_in_moves`, on a loaded machine. The moment is a few milliseconds wide. `Archived.AFirstMoveThatOnlyTheWitnessKnowsOfCountsThoughArchiveDirIsGone` now aims at it | A move that only the witness knows of counts too |
| A volume of the block device hung for ever with everything alive. Its primary's process had restarted quickly, the daemon's watch came back after the renewing failover had settled, and so the pod refused its token from then on | `tests/outside/volumes.py`, in its first six seconds. The example's own test never restarted a process quickly under a daemon that lived | Each takeover uses the newest epoch of the tenure, and the documents tell every primary to |
| The block device lost an acknowledged write if every copy in sync restarted, and a dropped copy had that write's version without its bytes, as a power cut can leave it | Reading, and then a staged test | A candidate wins a tie |
| A recovery could decide epochs again. If the clocks had leapt ahead and back, and the seal that leapt was the last record, a surviving memory held the proof and nobody looked: a record's mark is from before its own entry | `test_a_log_that_was_ahead_is_recovered_from_beyond_all_that_it_had_settled`, on two busy cores. The simulator's scripts had let seconds pass after the leap | The newest record's own seal counts |
| The block device's `demo` could not start on a minimal Debian, which has no Python | `tools/try-fresh` | `demo` is a shell script that installs Python first |
| A new run of a server's storage could take a token of the last run, and one that had hung could take the new run's | Reading the rule about restarts against the code. The simulator only checked that tokens were renewed in the end | [A watch names its run](runs.md) |
| While a client kept moving shards, `tenure rebalance` ran until its ten minutes were up, and its leaders then went on rebalancing for good, with no wait for servers that had just returned | Following the documents on a pod under load. Every test rebalanced an idle one | A request lasts for the 64 seals that can move every shard, and the command ends after 16 epochs without a gain |
| `tenure vouch` took a status with no report on the pod map for one in which the map had resumed. After a change of leader it could stop repeating the vouch, and say that nothing had resumed | `test_the_pod_map_takes_a_vouch_though_no_group_needs_one` on two cores | It waits for a report, and keeps the last while there is none |
| The audit said that a client's value had been taken. A needless verdict had moved the shards that had a live candidate, and was undone before the rest could go | The audit on two cores beside other pods. The fault was the check's | A shard that stays counts only if it could have gone to the same server |
| A leader that took a proposal for a new shard, and then went by a restarted map that had forgotten the shard, before it had written the group's growth, wrote beyond its table in the next seal | Asking whether anything but a programmer's error could fail a new assertion. `ForgottenShards` stages it | A group grows to the most shards that any map has given its leader |
| After a log whose last epoch was forged to 2^64 − 1, a failover went into epoch 0, and no leader could read that record | The same question | No failover follows the furthest epoch |
| The simulator's oracle called a restart of the map's log wrong for keeping a record that had landed on a majority, of which one died before it acknowledged | Seed 20792 with `--changes`. The oracle knew of that case for groups only | The map's auditor asks the same of the disks |
| After a recovery or a restore, the block device could serve a copy whose removal the pod had forgotten | Known, and left to the operator. `test_a_daemon_that_has_no_doubt_serves_that_copy` shows it | [Candidates come with the last lost epoch](in-sync-sets.md#when-a-recovery-takes-changes-back) |
| When every storage daemon of a running pod had been down, the first one back took every shard | Known, and listed as not promised | [Shards with no primary wait for the others](keepalive.md#when-all-have-been-down) |
| The bench counted 42,184 needless failovers after power cuts on 16 machines, with no verdict in any log | The waves came a `failback_after_ms` after each resumption. The first suspect, the renewal of restarted servers' tokens, was innocent. The fault was the bench's | It had since learnt to count going home apart. `test_after_a_power_cut_neither_new_tokens_nor_going_home_are_needless` holds it to that |
| `--kind daemons` wanted primaries before a cold start was over, in pods that fail over at the tick | Seeds 1374 and 2983. The fault was the check's: it waited two timeouts, and the simulated cold start takes three | It allows those pods the cold start's wait, and no more |
| After a clock had been an hour ahead, `tenure history` said that servers with good clocks had "started 3457.995 s later" | The check on 48 machines. A judge dates an exit by its own clock, and a server's stamps never go back, so they stay ahead for that hour | The list of verdicts dates no sign later than the present. `MembershipTest.StampsThatAWrongClockLeftAheadDateNothingInTheFuture` |
| A storage daemon of the block device whose table had been ended by another run went on calling `KeepAlive`. Its server was given volumes that it never heard of, and they hung. Two daemons that are started together for one server can do that, since both bind the port before either listens | Reading the new rule about runs for what its loser does next | The daemon exits when its table ends |
| In a pod with fan-out caches, a server that was the only one in its cell to watch its own shards was not told early of those that it lost (rule 4). It learnt at the seal | Seed 31065918 of `--kind races`, one in 660,000. A failover that was filtered for one primary dropped who had held its shards, and the cell's cache then filtered it again | A part keeps them. `FailoverCacheTest.WhatPassedAFilterPassesItAgainInTheNextCache` |
| A takeover that a damaged log held up stalled its group for 1.2 s for each process of the cell | Seed 30634932. Only the process that has failed knows what to try next, and while it rested the next one began from nothing | It tries again at once. The seed is among those that once failed |
| `--kind daemons` said that a group took no move | Seed 30597605. The fault was the check's: both of its proposals happened to name a server that was no candidate, and were rightly refused | It proposes candidates |
| `tenure vouch` said that the pod map had resumed, and exited with 0, while the map still waited. Every `server replace` then failed | The check on 48 machines. One of the map's memories was late to answer, so for a moment the log asked for no vouch, and `doctor`'s list lacked a server that only the map needed | The command waits for the map's quorum, and otherwise says that it is still waiting. `test_a_pod_map_that_asks_for_no_vouch_any_more_is_not_said_to_have_resumed` |
| `make test-upgrade` could not build its made-up release, since a line that it patches had changed | Looking for the check of each promise. The list had no row for upgrades, and `make test` does not run that one | The patch is mended, and `make test` checks that it still applies |
| While 501 of 1,000 servers came back, each cost a record in nearly every group, and epochs were missed | Counting the records of `thousand`: 63,000 in 1.4 s | [Returns share a record](thousand.md) |
| On a full machine a cell that answered its first probe late was taken to need rescue, and dozens of rescues made the machine fuller | Counting the rescues of `thousand` | A probe waits longer while replies are slow |
| A recovery wrote off five minutes of the future, and left the log that far ahead of time | Seed 32133039 of `--kind clocks`, at acae4b1. The process that ran it had just started, and still went by its own wrong clock | It refuses while its time is far ahead of most memories'. `Loss.IsNotCountedFromATimeThatIsFarAheadOfMostMemories` |
| The one leader left of 16 servers moved 140,000 shards in a step or two, beat late, and was deposed in the middle of the failover | The block device's slowest runs on an idle machine, whose logs show a second takeover at 88 to 135 ms. The simulator charges for bytes and not for moves, so no test shows it | [A move counts for what it costs](block-device.md#the-slow-runs) |
| Newcomers to a process with thousands of watches waited for seconds, since a long turn polled only 256 sockets | `benchmarks/last_process` on an idle machine | [It polls again, and shares its writes out](last-process.md#the-second-look) |
| The simulator wanted a recovery to be asked for, while the group rightly waited for an absent member | Seed 34797753. The fault was the check's: every heir's log was damaged, which no process can know before it may read them, and two were old copies, so no vouch could end the wait | It allows for that wait, until `replace_after_ms` |
| When many processes came back together, shards with no primary waited longer than after a death | Seed 30080900 and three more | [Returns wait for less than the timeout](timed-simulation.md#the-tails-of-660000-seeds). `Rule1FollowFurtherReturnsTogetherAndSoonerThanDeaths` |
| A leader that had just started gave a shard to a server that it had never heard of, and then took that server to have restarted | Seed 30306700, as a needless failover | [The seal waits for news](timed-simulation.md#the-tails-of-660000-seeds), and probes that an earlier run ignored no longer keep news from it. The script `unknown_servers` |
| The lone survivor of 400 or 1,000 servers spent most of its core on the boards of the cells that it had rescued | Seed 30149500 and three more | [A rescuer reads what a member reads](timed-simulation.md#the-tails-of-660000-seeds). `Boards.OnTheOtherMemoriesAreOnlyVisitedByARescuer` |
| After its clock had been ahead, a rescuer that restarted left a cell without a leader for good | Seed 32046072 of `--kind clocks`. Its old beat on that cell's board claimed the groups, and its stamp lay in the future, so it looked fresh to every newcomer. The next rescuer made a route of the claim and left the cell to it, before the beat could age. The named process cleared the route, and all began again | A beat whose stamp is ahead, on a memory that has not been read for a timeout, is undated, and its claims make no route. The script `undated_claim` |
| A dead server was given a shard again, until it was found silent a second time | Seed 32107069 of `--kind clocks`. Its last beat, stamped in the future, lay on a memory that was visited only after the verdict | An undated beat undoes no verdict. The seed is among those that once failed |
| A process that had outlived a whole cell sent that cell's requests to a former leader for longer than a call's patience | Seed 31407880. The cell had started afresh, so its routes had lower versions than the survivor's. The survivor saw that in every reply to its probes, but a reply got no answer | An old route in a reply is answered like any other. Routes, unlike reports, can always be agreed on. `GossipTest.OneThatRepliesWithAnOlderRouteIsToldOfTheNewer` |
| The simulator said that a shard kept a dead primary | Seed 30377189. The fault was the check's. After wrong verdicts the leader had stretched its waits 2.2 times, as it should, and gave its verdict 29 ms after the check had looked | The pod is not at rest while a dead primary is in force and some process stretches its waits. Other runs get no more time than before |
| The simulator said that an addition did not finish | Seed 33023344 with `--changes`. The fault was the check's. A half-decided addition came to light just after the pod had come to rest, and the check then killed the newcomer, which must be seen up to join | The addition must finish before all but one process are killed |
| A takeover that a damaged log held up stalled its group for 1.5 s for each process | Seed 30388226, which has the same cause as 30634932 | That seed's fix alone makes it pass |
| "Logs an entry that was not decided", in a recovery | Seed 35440948 of `--kind races`. The fault was the oracle's: a write tore one byte before its end, and that byte was a zero, so every reader found the record whole on a majority. The oracle looked only at the bytes written | It reads a buffer as a process does |
| After a step of the machine's wall clock, the bench blamed the pod for thousands of early seals and gave no hint of the cause. After a step back it would have reported late epochs | Looking for the cause of [violations in five pods at once](thousand.md#violations-that-did-not-come-again) | The run names the step as an error. `test_a_step_of_the_machines_clock_is_named_beside_the_violations_that_it_causes` |
| A last process whose own cell's memories were dead never found some dead cells, so a shard kept a dead primary for good | Seed 37111048 with `--changes`, at 53 servers. Being unfit, it left its predecessors to the cell after its own. It never probed that cell, and so took it for alive | It also probes the cell to which it leaves the task. `RingTest.OneThatIsUnfitAtHomeFindsThatNoLaterCellCanRescue` |
| A process took a group's leader for dead, though that leader replied to its probes | Seed 36259518 of `--kind clocks`. The verdict on an earlier run had a later stamp than the new run's signs, and the reports in a reply got no answer | One that replies while it is taken for dead is told so, and then issues a later stamp. `GossipTest.OneThatRepliesWhileItIsTakenForDeadIsToldSo` |
| The audit said that watches had missed 70 failovers | `outside-audit-hops` on a busy machine. The fault was the check's: the watches had them, but the recorder had stalled, and then read 26 old keepalives in 0.12 s, which it counted as a second of waiting | Keepalives that come in a burst do not count |
| Old tables piled up between the Node's thread and gRPC's, bounded only for each watch | On an overloaded machine a flood of unread watches grew a process by 477 MiB, where 320 are allowed. With gRPC's thread stopped it grew by 1,140 MiB. An epoch was counted only once it was encoded | Only coming epochs are fetched while that thread is behind ([why](shared-watches.md)). `test_old_tables_do_not_pile_up_while_the_api_is_stuck` |
| Answers to `GetCandidates` waited uncounted in the same place | With that thread slowed, a flood of them added up to 87 MiB to the peak. The call gave its share of the budget back when the Node answered | It keeps the share until the answer is encoded. `test_lists_of_candidates_are_counted_until_the_api_has_taken_them` |
| Not a bug: "group 5 never settled epoch 31" in the bench's `memories` scenario, on an overloaded machine | The pod had had 0.31 cores. With the pod on one core beside 50 to 75 busy loops, it came again in 8 runs of 10, also at acae4b1. Each group that was reported had logged "too many votes are lost": three of its five memories had lost data before the first was refilled. With 3 to 30 busy loops, 8 runs of 8 had no violation | Nothing is changed. The group must refuse, and the bench means to count a slow refill against the pod |
| With 16 standbys, the C++ client never found a lone survivor that was no standby and had once been down, until the others returned | The check on 48 machines: failovers of 1.8 s, and of 12 s where the fault lasted so long. Its ping failed at once on the old failure, and under gRPC's `poll` strategy nothing carried a new handshake on | Such a ping waits for its connection. `Client.FindsASurvivorThatIsNoStandbyAndWasOnceDown`, as `client_under_poll` |
| With syncs of 250 ms on an overloaded machine, a cell settled no epoch for 45 s. Its leader changed about once a second | The audit's act `slow_disks`, beside a load of 70 on 32 cores. A leader was replaced whenever it was 25 ms late, and a takeover with its first seal took longer than the time between two such moments | On slow disks a leader may be late for as long as one sync. A longer suspicion for all would have slowed every failover. `SlowDisks.KeepUpThoughEveryLeaderIsSoonLate` |
| On an overloaded machine `tenure vouch` said after ten seconds that the pod map still waited | `test_after_a_power_cut_doctor_gives_one_vouch_and_nothing_to_spare`. Only a process that had been the reconciler for a whole second reported on the map, and the log's last lines showed leaders changing about that often. The status was not kept, so this cause is inferred | The second need not be in one piece. `MapRepair.IsReportedOnThoughNoReconcilerLastsForASecond` |
| Added shards went to servers that were not their candidates | The bench's `reshard`, on a starved pod, read from its report and the code. A leader grew the group and died, and the next one still had the older map, so it drew candidates for shards that it did not know | For its first `patience` it places no shard that its map lacks. Without that limit, a shard that a restarted map had forgotten kept a dead primary (seed 212 of `--changes`). `AssignerTest.PlacesNoShardThatItsMapHasYetToHearOf` |
| A primary that was dropped from its set kept the shard in the epochs that a late seal passed over | The bench's `in-sync`, on a starved pod. We first blamed the way in which the bench dated the change, and made that exact. A separate review of that change found the likelier cause in the seal | A late leader first seals the next epoch if a primary has been dropped. `DroppedPrimary.LosesItsShardInTheNextEpochThoughThatIsSealedLate` |
| `make test` starved its own pods on 32 cores | Since its longest tests ran in parts, a test of real pods began on every core at once. Memory operations took 6 to 20 ms at the median | Half as many run at once |
| Under gRPC's `poll`, the C++ client still missed a survivor in about half of the runs of `client_under_poll` | That test, run 24 times at once | After a search's first round, every ping waits for its connection |
| The simulator's oracle took a reader's answer for premature | Seed 7200447 with `--changes`. A record was synced on a majority under one ballot, and the power went before they acknowledged it. Then disks filled, so no leader wrote it again, and one that only reads served it | On full disks the oracle counts such a record as decided, as it did for a recovery |
| A recovery went on without a memory at the very moment that one late answer cost it its link, and so replaced a fork that all its memories held. It was patient only from the start of its ballot | Seed 700041417 with `--kind forks`: the pod map was restarted without need | It is as patient from when a link fails. `TwoSparesTest.NorWithoutOneWhoseLinkHasOnlyJustTimedOut` |
| A recovery replaced a fork at once, for want of a grant from a memory whose disk had just filled. Only the process that forked may do that, after 16 s. It had been called for by a pre-vote that missed a memory, or came before the fork | Seeds 7203392 with `--kind forks` and 700083434 with `--changes`: the pod map was restarted without need | It ends, and names the disk. The fork goes on once there is room, or is replaced once that host is stopped. `ForkBesideAFullDisk.*` |
