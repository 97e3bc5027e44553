# Work that gives way

## The problem

A pod that was busy with a return, or short of CPU, made more work for itself.

- In `dense-rack`, a death during the return stalled writes for 1.5 s, and over 20 epochs were missed.
- Healthy storage daemons lost their shards when the machine was full: 312,467 shards in one run whose host stole 108 s.
- A full run of `dense-writable` was slower than a short one, and nobody knew why.

## What the profile showed

We ran `dense-rack` for 10 s under `perf`, on an otherwise idle VM of 32 cores. A rack dies at 3.0 s and returns at 4.5, and one more server dies at 5.9.
From 4.6 s on all six leaders were busy without a pause, and epochs were missed from 5.0, before the second death. There were five loops.

1. **Nothing limited the growth of sets.** 48 daemons offered about 1.2 million changes a second, and a leader needs about 5 µs for one. What was not answered gathered into calls of up to 4,096 sets, and a seal waited behind a turn of each of eight groups. Late leaders were deposed, so the run had 52 ballots.
2. **A drop made the whole backlog urgent.** A daemon's word that a server is dead had to wait for all its open changes in the group. It was tried again after each call, with a pass over the tenures each time.
3. **Drops raced the view.** They waited for it only until the process had any page of the group, and a return has pages all the time. So processes and leaders did the view's work a second time, in the long form.
4. **A leader unpacked its own checkpoint,** and kept the old table too. Clearing fresh pages was a tenth of the leaders' time.
5. **A daemon's first page looked every row up,** and undid the row's later moves if the leader was late. On starved cores that was over half of the leaders' time.

## What was built

| Change | What it replaces |
|---|---|
| **Growths go in calls of their own,** which a leader may turn away unjudged. It has about 2,000 in hand over all its groups. A process halves its calls after a refusal, and doubles them after a full one was taken | One call for all changes, which was never refused |
| **A fault has the leader to itself,** from the first suspicion until it has neither decided nor listed for a timeout. Growths, checkpoints and reads of old epochs wait. A leaky bucket holds that to a second, and to half of the time | A quarter of an epoch after a seal, for checkpoints alone |
| **A drop hastens only the changes that name its server,** or whose sets have it | One flag for the group |
| **A drop waits for the view while the daemon has a set that a view would shrink** | Two guesses from the times of pages, and the watch's word of views |
| **A leader goes on with its table after its own checkpoint,** and forgets the moves of old segments. Large checkpoints take turns | Unpacking, and up to three more tables for each group |
| **A daemon's first page scans one column** | A look-up for each row |

The simulator's auditor restores every checkpoint, and now demands that the leader's next one has the very bytes that its own table leads to.

## Daemons that were only late

Every wrong verdict of those runs was `daemon_late`, and none was on a process. Pulses have real-time priority, and a daemon has none.
We had each daemon print its long gaps between requests, with its time on a core and in the run queue:

| When | Gap, ms | On a core | Waiting for one |
|---|---|---|---|
| In the rack's failover | 52 to 58 | 0 to 20 | 33 to 41 |
| At the return, when a stand-in reviews all its sets | 59 to 84 | 25 to 55 | 19 to 37 |
| In the collapse | 79, 278 | 1, 69 | 10, 197 |

The ttl was 56 ms. No gap had a request that flow control held back. Reading the code showed a second cause: the alarm ran on while the process itself had the daemon's last request, and read no other.

So silence now counts only while the stream waits for the daemon. And the process takes its own lateness, and the daemon's, as a measure of the machine.
For a second after either, the ttl is longer by six times what that lateness exceeds a twelfth of a timeout, and by three timeouts at most. A daemon that hangs on a crowded machine is therefore missed later.

## Options that lost

We built none of these. They lost on paper.

| Option | Why it lost |
|---|---|
| The leader holds growths in a queue | A process has one call to a group at a time, so a takeover or a drop would wait behind the held one |
| The process cancels a held call for an urgent one | The cancelled change could still be decided after its successor had been refused |
| The process paces itself by the latency of its calls | A slow disk looks like a busy leader |
| A quota of growths for each epoch | It bounds the load, but not what lies ahead of a failover |
| The kernel's pressure figures measure the machine | They miss a core that the host has stolen, and the simulator could not model them |
| The process reads the state of the daemon's thread | It needs the daemon's process id, which a container hides |

## Wrong guesses

- **We took checkpoints for the largest cause.** They were about a tenth of the leaders' time in the return, and growths were over half.
- **We expected the limit on growths to be enough.** It halved the second stall, and the leaders stayed full, because the drops raced the view.
