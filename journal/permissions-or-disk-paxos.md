# Permissions, or plain Disk Paxos

**Problem.** A takeover by permission pays for a slow permission change, so that a commit need not read back. Plain
Disk Paxos changes no permission and reads back after every write. We had chosen permissions from the papers. Does the
choice hold on our fabric?

**Verdict: on speed it is a draw.** Permissions save a third of the operations of a commit, and perhaps 1 µs. Disk Paxos
takes over about 1 ms sooner when a permission change costs 1,200 µs. After a mass fault its worst settle time was about 3 ms
longer. Nothing shows in failover or CPU. We keep permissions for their fixed layout and for having the host stop a stale
leader, and not for speed.

## What was built

Commit `da7cad4` runs either protocol from one binary; `1b64023` removes it again. Under Disk Paxos:

- Each proposer has an 8-byte ballot word and two buffers of its own on every memory. The log stays shared, since it holds
  only decided bytes.
- A commit writes the record and reads all ballot words *in the same request*, so it is still one round trip. A memory
  counts only if it shows no higher ballot. A confirmation reads the ballot words.
- A takeover writes its ballot word, and reads the words and the buffers of everyone who has ever proposed. The survey says
  who they are, so that is one round trip too.
- The host still keeps each proposer's own operations in order, at no cost. Without that, a late write from a proposer's
  earlier life could land on its newer record. The paper assumes this away.

It leaves out changes of members, and so repair, heirs and recovery. Its simulator deals no fault that costs a memory its
vote. With all the other faults, 30,000 seeds pass. If a commit ignores what it read back, 9 of 300 fail.

## Counts

These hardly depend on how busy the machine is. All are for one group on 5 memories, of which `majority-dies` leaves
most groups 4.

| | Permissions | Disk Paxos |
|---|---|---|
| Round trips for a commit | 1 | 1 |
| Operations for a commit, with the copy of the entry before to the log | 10 | 15 |
| Bytes read for a commit, or for a confirmation | 0 | 8 from each memory for each server, up to the highest that has proposed: at most 1,920 at 48 servers |
| Bytes read for each record of `steady`, confirmations and scrub included | 17,700 | 32,400 |
| The same in `majority-dies` | 18,300 to 20,900 | 55,800 to 59,000 |
| Operations for a takeover: median in `majority-dies`, and in `lone-survivor` | 42, 50 | 66, 80 |
| Bytes read for it | 149,000, 181,000 | 89,000, 103,000 |
| Permission changes in a run of `majority-dies` | 31 to 90 | 0 |

Bytes written are the same. Disk Paxos reads fewer bytes in a takeover only because its survey skips the newest records,
which it can do because its members never change. The cost of its takeover grows with each process that has ever led:
two more reads on each memory, and two more buffers there for ever.

## Times

32-core Intel Xeon 2.6 GHz VM, Debian 12, **very busy** (load average 60 to 430), at real-time priority. The two took
turns, and swapped places from seed to seed. Each figure is one run, in the order of the seeds. All 54 runs had no
violation and missed no epoch. They were made just before `da7cad4` was rebased over a few unrelated commits. There:

```
chrt -r 1 tools/compare-disk-paxos majority-dies 1 2 3 -- --seconds 8 --set fabric.permission_us=1200
```

Without faults no permission changes, so `permission_us` took turns at 2, 250 and 1,200. `one-decision` ran for 2 s, and
`steady` for 6 s.

| Scenario | | Permissions | Disk Paxos |
|---|---|---|---|
| `one-decision` | Median commit, µs | 10.6, 11.6, 10.9, 14.2, 9.9, 9.3 | 10.6, 12.2, 10.9, 17.2, 12.2, 10.1 |
| `one-decision` | Cores | 8.4, 8.7, 8.4, 8.4, 8.8, 8.9 | 8.3, 8.9, 8.4, 8.5, 9.2, 8.6 |
| `steady` | Median commit, µs | 614, 664, 680 | 647, 680, 647 |
| `steady` | Median settle, ms | 2.3, 1.9, 2.1 | 2.4, 2.0, 1.9 |
| `steady` | Worst settle, ms | 4.5, 2.9, 2.8 | 5.9, 3.8, 2.4 |
| `steady` | Median read, µs | 1622, 1524, 1556 | 1556, 1589, 1491 |
| `steady` | Cores | 3.9, 3.6, 3.7 | 3.5, 3.6, 3.9 |

In `one-decision` Disk Paxos was slower in four pairs of six and level in two, by 0.7 µs in the median. That is less than
the spread between runs. Two of its runs there had takeovers that no fault called for, and none with permissions did; we
did not find out why.

`majority-dies`, 8 s, with two faults. A takeover is timed from the start of its survey until it leads.

| `permission_us` | | Median takeover, ms | Worst failover, ms | Worst settle, ms | Median commit, ms | Cores |
|---|---|---|---|---|---|---|
| 2 | Permissions | 4.1, 5.5, 4.7 | 202, 198, 201 | 65, 61, 65 | 1.0, 1.1, 1.1 | 4.6, 5.2, 5.1 |
|  | Disk Paxos | 4.0, 5.3, 4.4 | 198, 200, 201 | 65, 67, 69 | 1.0, 1.1, 1.2 | 4.6, 5.0, 5.1 |
| 250 | Permissions | 4.7, 4.8, 4.2 | 196, 200, 197 | 64, 63, 62 | 1.0, 1.0, 1.2 | 4.9, 4.8, 5.4 |
|  | Disk Paxos | 5.1, 5.3, 4.4 | 200, 197, 200 | 66, 66, 68 | 1.1, 1.1, 1.1 | 5.1, 4.7, 5.4 |
| 1200 | Permissions | 5.3, 5.7, 5.3 | 198, 203, 201 | 67, 68, 65 | 1.3, 1.2, 1.1 | 5.2, 5.0, 4.8 |
|  | Disk Paxos | 4.2, 5.1, 4.1 | 196, 199, 201 | 72, 67, 70 | 1.1, 1.3, 1.3 | 5.4, 5.6, 4.8 |

Disk Paxos had the longer worst settle time in seven pairs of nine, by 3 ms on average, even where it took over sooner.
We do not know why.

`lone-survivor`, 5 s, with one fault. One process takes all 48 groups, and that work drowns any difference.

| `permission_us` | | Median takeover, ms | Worst failover, ms | Worst settle, ms | Median commit, ms | Cores |
|---|---|---|---|---|---|---|
| 2 | Permissions | 17.5, 21.2, 28.1 | 121, 220, 146 | 116, 124, 141 | 1.0, 1.1, 1.0 | 2.8, 3.0, 3.0 |
|  | Disk Paxos | 16.0, 19.7, 19.6 | 146, 152, 149 | 141, 148, 144 | 0.9, 1.1, 1.1 | 2.7, 2.9, 2.9 |
| 250 | Permissions | 15.0, 24.6, 19.0 | 115, 143, 139 | 110, 138, 134 | 1.0, 0.9, 0.9 | 2.8, 2.7, 2.8 |
|  | Disk Paxos | 15.2, 14.2, 32.7 | 137, 124, 160 | 132, 119, 155 | 1.0, 0.9, 1.0 | 3.0, 2.6, 2.9 |
| 1200 | Permissions | 29.1, 17.9, 25.9 | 171, 138, 218 | 166, 133, 167 | 1.1, 1.0, 0.9 | 2.9, 2.8, 2.7 |
|  | Disk Paxos | 15.8, 32.8, 22.6 | 137, 160, 153 | 132, 156, 148 | 1.0, 1.2, 1.0 | 2.8, 2.9, 3.0 |

Both failovers above 200 ms in that table were with permissions. One came with the cheapest permission change and a settle
time of 124 ms, so we do not put them down to the protocol; but three runs cannot rule it out.

## Why so little differs

One might expect reading back to double the commit, and 1,200 µs to show in failover. Neither does.

- A host applies a request in order, so the read rides behind the write. On a fabric that did not order a read after a
  write, it would be a second round trip, and permissions would win clearly.
- All the grants of one request are one change, and the five hosts make theirs side by side. So a takeover pays 1.2 ms once,
  and not for each group. A failover is the wait for a timeout and a tick, next to which 1 ms is nothing. On a card that
  charged for each region, 8 groups would cost 10 ms, and Disk Paxos would win clearly.

## Why permissions stay

- A memory holds two buffers for a group, whoever has led it. Since any process may rescue any cell, Disk Paxos needs room
  for every process of the pod: at 1,000 servers, up to 8 KB of ballot words to read from each memory in every commit. Slots
  handed out on demand would cure that, but with no compare-and-swap, handing them out is an agreement of its own.
- The host refuses a stale leader's writes. Under Disk Paxos they land, and safety rests on that leader's own reading.
- The order that Disk Paxos needs from the host is most of the machinery of a grant already.
