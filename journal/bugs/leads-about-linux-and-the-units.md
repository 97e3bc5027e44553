# Leads about Linux and the shipped units

**Found by** a model's reading of the code at 4e677a79 and 5f94e853.

| Lead | Outcome | Test |
|---|---|---|
| `RestrictRealtime=yes` keeps the memory host's watch on its process from the priority that it asks for | Mended: the unit has `LimitRTPRIO=1` instead | `test_the_units_let_both_daemons_have_a_real_time_thread` |
| A host that is process 1 of a container ignores its own SIGKILL, and goes on with the mutexes of a killed child | Mended: it exits | `WorkApart.EndsEvenProcess1IfItIsKilled` |
| `listen = "::"` takes no IPv4 where `net.ipv6.bindv6only` is set | Left. That is what the setting asks for | |
| A hung `process_dir` keeps a process from stopping, since `KeptFile` joins its writer | False by reading: a process ends with `_Exit`, and joins nothing. But a write that the kernel cannot interrupt keeps its ports open until it ends. That was not staged | |
| `server replace --like` drops `daemon_hosts` | Mended: a server's own file passes them on. Another's must not, and the command says so | `test_a_successor_has_the_daemon_hosts_of_its_own_server_only` |

**Cost.** None.
