# A newcomer's walk through the manual of 0.6.0

A model that had read neither the code nor the architecture followed three guides as they were written, at 9247dd15, on local pods of 5 and 16 servers.
It did not install the Debian package or use systemd, so the steps with `apt-get`, `systemctl` and `--take-back` were not tried.

## What was followed

| Guide | Steps | Outcome |
|---|---|---|
| [The quick start](../../docs/quick-start.md) | Every command, in order | All worked |
| [The data path](../../docs/data-path.md) and [the key-value store](../../examples/kv/README.md), from a checkout | Write, read, lose a daemon and its disk, fill it again, name new homes, drain, undrain, rebalance, announce a restart | Every read gave the last write, and the sets came to equal the homes |
| [From a release before 0.6.0](../../docs/maintenance.md#from-a-release-before-060) | A pod of 0.5.0 was backed up, stopped, and started on 0.6.0 | The second try worked, and kept a proposed primary and its tag. The first is row 5 below |
| [Upgrading](../../docs/maintenance.md#upgrading) | From 0.6.0 to a build with a higher protocol and back, with the key-value daemons running | The second try worked: the store kept its value, and the three shards that were listed kept their primaries. The first is row 7 below |

## Where the reader stumbled

| | What happened | What was done |
|---|---|---|
| 1 | The quick start did not explain the columns of a `watch` without a shard, whose first line shows 10,000 and the rest 0 | It does now |
| 2 | All three guides use the folder `pod`, and `tenure up` resumes a pod that is there | The quick start ends with how to delete it |
| 3 | `tenure shards 0=1,3,4` in the guide to a data path failed with "say which pod". Only the page on the API said that commands assume a context | The guide gives `--dir`, and the quick start and the page on maintenance name `TENURE_DIR` |
| 4 | How to run the key-value store from a checkout was one sentence after the commands, and each command had to be edited | The example has three lines to type, after which its commands run unchanged |
| 5 | The upgrade said `tenure down`, which 0.5.0 refuses without `--dir`, even with `TENURE_DIR`. The reader's script went on, so the pod still ran 0.5.0 | The step gives `--dir` |
| 6 | With that pod, 0.6.0's `tenure up` said that it was up, and `tenure doctor` that all was well, though the guide promised that `doctor` names old daemons. `tenure shard list` said only "no such method". Only `tenure upgrade --check` told the truth | The last step now runs `tenure upgrade --check`. `doctor` now adds that the pod runs an earlier release, and `shard list` names that cause. Both were tried again on a pod of 0.5.0. `tenure up` still says only that the pod is up |
| 7 | The guide offered a changed symbolic link as a way to install without the package. `tenure up` resolves links, so the check still found the old release, and refused | The guide has a section on this, with commands for a local pod |
| 8 | A pod with `--keepalive` has no primaries until its daemons start, and `doctor` calls that critical. Its first advice includes `--force --reset`, which gives up copies | The guide says to expect the finding |
| 9 | The guide used "replica", "store" and "token" before it said what they are, and did not say why a client should try the homes in turn | Each is explained or linked |

`tenure shards 7=any --force` worked in 0.5.0 and is refused in 0.6.0, which the changelog did not say. That was found afterwards, by running both releases' commands side by side. Their metrics and the keys of their `--json` output, for eleven commands, had only gained names.
