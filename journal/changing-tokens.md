# Changing a token under running programs

## The problem

A token could be added and retired on the servers by a reload, but every client and storage daemon needed a restart to show another. Nothing said who still used the old one.
An operator who retired it too early left every shard without a primary, and doctor blamed the daemons.

## The design

Each library takes a `token_file`, and reads it at most once a second. Each process notes when it last took each token, and doctor shows that.
A process also knows a refused token for a retired one, since it has taken it before. After a restart it no longer does, so it reports any token that is refused in a storage daemon's call too. Other strangers' tokens are no finding.

| Question | Option | Outcome |
|---|---|---|
| When a `Serve` stream takes the new token | When the old one is refused | It is the least code. But the old token would be in use until the moment it is retired, so doctor could never say that this is safe |
| | **As soon as the file changes** | It costs a handshake, and the run goes on. One wrong file would then stop every daemon at once, so a stream that is refused goes back to the token before |
| What "in use" means | An open connection has shown it | A C++ client's standbys show a token once, and then idle for ever |
| | **A call has shown it within 10 s, or a daemon's stream that did is open** | An idle client still pings its server |
| How a change is noticed | inotify | It needs a descriptor in each library's loop, and misses a link that is swapped |
| | **By reading the file** | The C link reads it in the daemon's own thread, so the file must be on a disk that cannot hang |

The options that lost did so by argument, and none was built. A `KeepAlive` stream changes over only when it connects again, and calls over HTTP are not counted.
