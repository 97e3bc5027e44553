# A client named "ca" destroyed the pod's authority

**Showed.** `tenure certificate client ca --dir P --out P` wrote over `ca.key` and `ca.pem`, and exited with 0. A client named `tls` would have done the same to a server's files.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** The files are named after the client, and nothing looked at what they replaced.

**Fix.** If either file exists, the certificate there must be a client's. A list of forbidden names would have spared no other file.

**Test.** `test_a_clients_certificate_replaces_only_a_clients`.

**Cost.** A key that lies there without its certificate must be moved away first.
