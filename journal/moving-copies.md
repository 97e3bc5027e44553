# Moving copies

## The problem

A trial of 0.5.0 as a storage team would use it could not retire a rack. Two planned removals exited with 0 and left a quarter of the shards on one copy, and a new rack stayed empty.
A removed server also stayed in every set, so a primary whose other copies had restarted waited for it for good.

[Homes](homes.md) gave the pod a place to say where a copy belongs. This entry has the rules by which the pod moves them itself, which are rule 7 of [the design](copies.md).

## The rules

1. A home on a server that is leaving or removed is replaced, by the rule of `HomePicker`.
2. A removed server leaves every set that has another member.
3. A server that was up when it was told to leave stays until its shards' sets are full without it, unless the operator forces it.
4. Nor does it go while any shard has fewer than two copies in sync and more homes. A set may have dropped the server, whose disk still has every write, and the pod forgets that it was a home when it picks the next one.
   Without this rule a reader of the code lost one disk, and then removed the two good copies without `--force`. The simulator's kind `replicas` fails a run in which a removal takes the last good copy. `RosterOracle` holds every other kind to the rule, and catches the planted bug `RemoveBesideLoneCopy`.

The first two are conditions and not steps. Each leader looks for rows that break them, a slice at a time, and keeps nothing else. So one piece of code covers a removal, a change of leader, a recovery that brings old sets back,
and a pod that an earlier release left with removed servers in its sets. A pod that has never lost a server makes no pass at all.

## Options that lost

| Option | Why it lost |
|---|---|
| Take the server out of the sets in the records before the roster, so that the roster proves it | It needs a second case for shards that are added later, a third for recoveries and a fourth for old logs. A removed server is dead in every view, so it does no harm for the epoch that it lingers |
| Derive the change of sets from the roster, as a view derives an excusal | An old roster must decide what it did, so it would be a new kind of record, and one that a hole in the log makes ambiguous. Evictions already said exactly this |
| Let the pod's own homes become the set where no daemon has begun | The removal would then end at once in a pod without daemons, but a server without the data would be a candidate |
| Wait for new copies of a server that is down, too | It is no copy, so its going makes no shard shorter. And a primary that waits for all members would never fill anything, so the removal could not end |
| Ask whether the server is up at each look, and not once | A leaver that reboots would then be removed in mid-copy |
| Let `--force` give up a last copy in a removal | In 0.5.0 that flag gave up only history, and it is now also the way on for a pod whose daemons fill nothing. A script that has it must not lose a shard |
| New homes in a pod with `sets = false` | They would be candidates at once, and only the operator knows which servers can reach the data. `rebalance --copies` shows them first |
| If the best new home is at its limit, take the next best | The servers that fill fastest would end up with the most copies |
| Let each leader even out its own group | By calculation, the draw leaves each server about 17 homes off its share in each of the default pod's 48 groups, and about 120 in the whole pod. So the groups would move about 16,000 copies where 2,300 even the pod. The command lists the whole pod, and so plans the fewest |

The price of the last choice is that a rebalance stops when its command does. It keeps no state, so a repeat goes on.

## A recovery to a set of removed servers

A recovery or a restore can bring back a set whose members have all been removed since. The copies are then on servers that only the lost records named, and no member is left to be primary and compare them.
The leader first gave such a shard new homes. A tester took those for the place of the data, reset the set to one, and the blank copy overwrote the good ones. It now gets none until it is reset,
even if `tenure resume --force` ends its doubt. `tenure doctor` had advised giving such a shard's copies up. It now says that the pod does not know where the data is, and `tenure shard show` marks homes that are in doubt.

The shard still waits for an operator, who must find the newest copy. Three ways to end that wait were weighed, and none was built:

| Option | What stands in its way |
|---|---|
| Empty the set, so that any server may be proposed | An empty set takes the next homes as its members, and the end of the doubt would give the shard to a blank server |
| Put a server that is in service into the set, which stays in doubt | `tenure resume --force` would then trust a copy that nobody has compared |
| Let any server be proposed while the set is in doubt and all removed | This is the sound one. But seals and views take a shard from an outsider, and the replica library proposes only members and waits for all of them. All of those must change together |

## A new id for a blank machine: not landed

[A patch](alternatives/new-id-on-replace.patch) on d7ca2770 gives a blank machine a new id that takes over its predecessor's place and homes, and deletes the dating of requests against replacements. Its own section of this page gives the design.

**It loses data as it stands.** After `server replace --force` the leader resets a set that had only the old server to the blank successor. That makes the set new, so the replica library begins empty, and overwrites former members whose disks still had every write.
The simulator's oracle had been taught to allow that reset, and a tester on a real pod found it. The pod must never reset a set by itself: delete `heir_of_last_copy`, and leave the set to an operator, as a removal does.

Also open: `SuccessorsThatHaveYetToStartLeaveEveryLogAMajority` fails, since the pod refuses a second replacement that the test expects to pass. Eight tests on real pods failed while `pod.json` did not mark the old server as removed, and the patch's mend for that has not run.
Nor have `tests/promise-check`, `tests/stored` and the tests of upgrades. 900 seeds of `homes` ran, and one failed on an oracle that the patch has since changed.

## Homes that come back to back

Every change of homes takes a map for its ticket, and every step of a removal needed a map that stayed as it was seen. On slow disks a stream of homes therefore held a removal up for good.
The first remedy had made every sixteenth change wait. Now the map records which versions did nothing but give out tickets, and the steps and the retirements go by the last other one. The pause is deleted.

## A roll call that never ended

With `keepalive`, a change of servers waits for the next call of every storage daemon whose copies it counts on. It does not ask the daemons of drained servers. But it went on waiting for one that it had asked before that server was drained,
for up to a minute, since the daemon was on time and could now never be heard. That needs a daemon which hangs during the first look and is back for the second, and a drain in between. `RollCalls` sets that scene, and a drained server now leaves the roll.

`RollCalls` was written with the mend, and has not been run without it. Before these rules, a removal never ended in seeds 51, 104993 and 105903 of `homes`, and in seed 595 a shard stayed with a server that had left its set.
None was traced to its cause. They pass now, but a change of the code shifts every seed, so that proves little.

## Retiring a rack of the default pod

`tools/time-retiring` removes 8 of 48 servers, with 250,000 shards of three copies, TLS, TCP, synced disks and the bench's reads. The daemons are stand-ins that fill a copy at once. The aim is under a minute, with no missed epoch.

| Machine of 32 cores | Stolen CPU | The command took | Missed epochs | Short sets afterwards |
|---|---|---|---|---|
| Running nothing else | 0% | 25.2 s | 0 | 0 |
| Shared with other work, under a CPU pressure of 55% | 5% | 27.1 s | 1, which was 4 ms late | 0 |

That rack has about 125,000 copies.
