# Keys that can be changed

## The problem

Running a pod from the documents showed five faults. SIGHUP, which every operator sends to reload, killed both daemons. A token could be
changed only by restarts, each of which is a failover. The file for clients held the admin token, and named `ca.pem` by a path on the
machine that ran `init`. Nothing said who had changed the pod. And `init` threw away the authority's key, so an added server needed a
second authority on every client.

No test had found these, because all but one ran on local pods, where the files never move and there is only one user.

## Decisions

None of these turns on a measurement, and only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| What a reload replaces | All keys at once, or none if any file is unsound | File by file: a certificate and its key are two files, and a signal may fall between their copies |
| Who reads the files | A thread that waits for SIGHUP | The Node's, gRPC's or HTTP's: a stuck disk would then stop seals, calls or probes |
| What becomes of a retired token's watch | Its connection is closed | Checking only new calls: a watch lasts for months. Ending only its calls: the connection would keep its place among the trusted, beyond the limits on strangers. Closing all: every client would move for one token |
| Where a certificate's role comes from | Its name, looked up in `secrets.toml` | From the certificate, as Kubernetes has it: then it cannot be lowered or revoked without revocation lists, and another authority must learn our fields |
| When the clients' authorities change | Every connection is closed | Checking each chain again: more code, for something done once in years |
| The authority's key | Kept by the operator, as `ca.key` | On the servers, so that a newcomer could ask for a certificate: any one server could then pass for any client or server |
| The admin token | `admin.token`, beside `pod.json` | A second JSON file: two lists of addresses would drift apart |
| How the log names a token | Eight digits of its SHA-256 | Its place in the list, which changes just when it matters |

Calls that are refused are counted and not logged. Otherwise any reader could push the lines that matter out of the log's queue.

A server's certificate is good only for serving, so a pattern of `*` does not make every server an operator. A test holds that.

## What is not done

The pod's own key still needs all servers restarted together. HTTP takes no client certificates, since a browser would ask its user for one
at each of the pod's servers. A certificate that expires keeps the connection that it has.

## What a reload checks

OpenSSL judges the server's certificate as a client would. It must be current, for a server, and name the server's address. If a `ca.pem` lies beside it, it must lead to an
authority there. A bare SIGHUP waives that last rule for the certificate that is in use, so that a leaked authority can be retired at once. A `ca.pem` is unsound if it has a damaged certificate, or no current one.
A process does start with such files, since epochs need no certificate, and logs `event=certificate_unusable`.
