# One request id made two shards

**Showed.** A creation that was repeated with its id and another number, or none, made a second shard.

**Found by** a separate review, in a storage team's week.

**Cause.** The number chose the group, and only that group remembered the id.

**Fix.** Every try goes first to the group that its id hashes to. If it names another group's number, that is recorded with the id, and the process then asks there.
The test is `test_a_request_id_makes_one_shard_whichever_numbers_its_tries_name`.

**Left aside.** Asking every group would not put two racing tries in order. Forbidding an id beside a number would leave a winner's repeat with `CONFLICT`.

**Cost.** A chosen number takes two records and two groups that are up. A free number costs what it did. The first group keeps the note among its last 16,384 outcomes,
since it does not hear of the shard's deletion. After those, only a repeat with the same number is still harmless.
