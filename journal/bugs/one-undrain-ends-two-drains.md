# One undrain ended two operators' drains

**Showed.** Two operators drained server 0. The quicker undrained it and drained server 1, and the slower then stopped server 0. Every command exited with 0, and a shard lost both copies.

**Found by** a separate review, in a storage team's week.

**Cause.** A drain had no owner, so the second passed for a repeat.

**Fix.** The pod map keeps the owner of a checked drain, and refuses that server to any other. The test is `test_only_its_owner_repeats_a_drain`.

| Option | Why not |
|---|---|
| Count drains and undrains | Neither could be repeated |
| Refuse every second drain | A script that tries until it succeeds would wait for itself |
| The account is the default owner | Operators share `root` on one machine |
| Only the owner undrains | A playbook runs each step in a new shell, and the rival has been refused anyway |
| **The command's parent is the default owner** | Built. A wrapper such as `sudo` makes a repeat look like a rival, and the refusal then names the flag |

Two jobs within one program, and callers of the API that give no name, still count as one operator.
