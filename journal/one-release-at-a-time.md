# One release at a time

This replaces [rolling upgrades](upgrades.md) across protocols.

## The problem

About 500 lines in 50 files existed only to run beside 0.2.0, or to write format 1. They had caused 13 bugs. Six were open, and five of those could lose data or answer wrongly.
Most were the behaviour of the old program, which nobody can mend. A separate review also found that every planned change would need a twin for format 1.

## Options

| Option | For | Against |
|---|---|---|
| Keep rolling, with more guards in the new command | No stop | The old command and a bare call pass them. That is how the open bugs came about |
| Stage the new binary, and switch all processes by one decided map | No stop that clients see | Hosts must refuse old accessors, and the switch must hand on sockets and incarnations. Not built |
| **Another protocol is refused, and the pod stops and starts** | It only deletes. The handshake and the signals' key already had the version | One stop for each new protocol, no canary, and no way back but a backup |

Messages lost their lengths too. A field that may be missing is a second protocol under the same number.

## Marking the disks

The first plan was to rewrite the journal's label in place before anything else. That was not needed: a host already writes its journal anew as it starts, and refuses
writes until that has succeeded. So raising the labels' version is the whole mark. A crash before it leaves either no new label, and nothing of the new release, or a new label on some log, which
is enough for an old host to refuse. `EarlierFormat` crashes a start at each of its syncs.

By hand, the real programs of 0.1.0, 0.2.0 and 0.3.0 each refused a pod and a backup that this release had written, and the checksums of the memories' files and witnesses stayed the same.

## What is left of the old formats

- `pod/map/old_maps.h`. A removal that began in format 1 did not note whether its server was up, so it now counts as having been up. Otherwise the bug of format 1 would have outlived the format.
- `kFirstFields` in the structs that are stored, `consensus/unnamed_forks`, and the checks of a backup's chain.

## The test

Three more builds gave way to 1.2 MB of files that the old programs wrote: `tests/stored`. A stored pod has fixed ports and a fixed folder in RAM, so the test runs in namespaces of its own.

**Wrong guesses.** Making three pods at once under one path, each in its own mount namespace, failed for two of them. `tenure up` finds running programs by their command lines, and took the others' for its own.
And a record of every epoch of a restored pod never ended, since a restore leaps over millions.

The clients' fallback for a ping without an uptime looked unused, but seven tests had fake servers that relied on it. They now tell one.

## Separate review

Real pods of all three releases, of 24 and 48 servers, went to this one with lists, sets and moved groups. Among them were a removal and a replacement under way, servers that had been down while lists changed,
two servers left on the old release, five kills of everything during the first start, and reboots. Every answer and every list stayed, no shard had a primary outside its list or set, and the old `tenure up` refused the result.
A pod from 0.3.0's `init` finished an addition and a replacement from folders that the old command had written.
Pods of 0.2.0 and 0.3.0 were also rolled under load, against the advice: of 82,000 instances each, none had two values.

- **The pod of 0.1.0 that did not decide** is no defect. That release's `init` chose memory durability, so the killed host lost its vote in the reboot. Made again, such a pod asked for `tenure vouch`, and then had all its history.
- **The changelog's steps were incomplete.** They left out the storage daemons, whose old library cannot change a set, and the edits that must come before the start. They are now one list.
- **The examples and the manual asked CMake for `Tenure 0.3`,** which the installed 0.4.0 does not satisfy. A test of the block device failed on that.
- **A comment on `kWireVersion` still said that a new field needs no new number.** `WireVersion` now pins the form of the messages to it. It does not see the handshake's bytes, or a change of meaning.
- `tenure up` gave the size that a pod began with, however it had grown. That is mended.
