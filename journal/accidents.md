# Ordinary accidents

**Problem.** A separate review staged seven mistakes that operators of other systems have reported. Each gave a pod that could not work, or that failed late, and
a message that blamed something else. They are of four kinds.

## Addresses and paths

| Option | Verdict |
|---|---|
| Make `Address::parse` strict | No: a stored `pod.toml` must open as it did. `parse_new` judges only what a person gives |
| Listen on all addresses when the own name is on loopback | No: it would open ports on networks that nobody named. The daemon refuses, and names `listen` |
| Refuse a pod of IPv4 and IPv6 | A wrong guess. It works with `listen = "::"`, which `doctor` now asks for |
| Count lost signals in `Status` | No: most paths carry nothing until a failover, and a count does not tell a dead peer from a firewall |
| Try the ports from `doctor`'s machine | No: the fabric's ports are rightly closed to it |
| **Processes try their paths when `doctor` asks** | Chosen. It costs nothing at other times, and needs no new kind of message |

A trial is the fabric's handshake with both daemons, and two probes from the real UDP socket, one of them padded to the largest signal. That one finds lost fragments and a wrong MTU.
A path is named only if it fails twice while the daemon at its far end runs, so a death or a restart is not taken for a firewall.
On 48 local servers, trying every pair took `doctor` from 0.07-0.08 s to 0.24-0.26 s (three runs of each, in turns, on a busy machine).
All pairs of 1,000 servers would take two million handshakes, so beyond 128 servers `doctor` samples, and may miss one bad pair between cells.

## Certificates

Checks of dates and purpose, written by hand, gave way to `X509_verify_cert` (`server/tls/`). A server cannot know whom its clients trust. `tls_client_ca` is another matter,
and a new key would be unset in every pod, so it goes by the `ca.pem` beside its certificate. Without one it forgives only an unknown authority.

- OpenSSL skips an indented certificate in silence, so the reader compares what it got with the first and last lines that it sees.
- The old check refused a bundle with an ended certificate that no client needs. Only the chain that OpenSSL builds counts now.
- The digest of a server's keys covered the bytes of `ca.pem`, so CRLF made `doctor` say that keys differ. It now covers the certificates.

## Files

`read_text` drops a byte-order mark and names UTF-16. Eleven kinds of file were each saved in 10 to 28 ways. Each variant was taken, or refused with its file and cause.

## Passing states

Polling `doctor` through a first start, restarts and power cuts of ten servers gave an emergency's advice in all five cases: check the network, or start hosts that were running.
A process that has just started does not know who lives, and a group between leaders has no votes counted. `doctor` now asks again in those two cases, for two timeouts and an epoch,
and at most 2 s. The same five cases then gave none. To ask again after every finding would have slowed every real emergency.

With `--all`, a fixed short timeout would call live pods dead on a slow machine. So a silent pod is given up 2 s after the latest answer of another.

## Not mended

`edited-address-is-down-until-peers-restart` stays. Peers that read `pod.toml` again when it changes would cut off a server that has yet to move. Peers that read it when a link comes from
elsewhere would leave out those that only exchange datagrams with it. `server replace --address` is the way that all servers agree on.
