# An edited address is down until peers restart

**Found by** a model's [review of how machines are told apart](../machines.md#separate-review), before 0.4.0.

**Shows.** Every server gets a `pod.toml` with a new address for one of them, and that one restarts there. It counts as down until each peer has restarted too. Nothing is lost.

**Cause.** Daemons read addresses only at their start. They call the old one, and admit a link from elsewhere only if the process at the old one owns it.

**Open.** These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| Read the file again when it changes | It cuts off a server that has yet to move |
| Admit the server from whatever address it names | That admits clones |
| Refuse to start with an edited address | It forbids two edits that work: of a pod that is stopped, and of a machine that answers at both addresses |
| Take up an edited address once the server answers there | It would work. But both daemons would need to watch the file and to dial with the pod's key, and a mistake there dismisses a sound machine. A peer that restarts before the server moves would still lose it |

`tenure server replace --address` moves a server by a decision that all agree on, and needs no restart.

**Test.** `tests/defects/edited-address-is-down-until-peers-restart`, which is expected to fail.
