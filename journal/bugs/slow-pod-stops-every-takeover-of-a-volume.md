# A slow pod ended every takeover of a volume

**Showed.** With syncs of 0.5 s under the pod, a write hung for good once a copy had died, while the pod decided one request of its primary after
another.

**Found by** the separate reviews of 0.2.0.

**Cause.** The primary gave up after a fixed 2 s, and began again with a new request. The same limit held for a copy's first answer.

**Fix.** Within a tenure, the limit grows to twice the longest that anything has taken, up to 64 s.

**Test.** `test_a_copy_is_dropped_though_the_pod_takes_seconds_to_decide`.
