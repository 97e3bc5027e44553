# Another pod's process ended a C link for good, with TLS

**Showed.** A daemon started while its address led to another pod, and `tenure_next` returned -1, though `pod_id` makes such a process count as away.

**Found by** a model's test of storage daemons at 4e677a79.

**Cause.** The other pod's certificate failed before its id could be compared, and that counted as a refusal.

**Fix.** With `pod_id`, an unknown authority counts as away.

**Test.** `test_another_pods_authority_counts_as_away`.

**Cost.** With `pod_id`, a wrong `ca_file` shows only in `tenure_error`, and does not end the link.
