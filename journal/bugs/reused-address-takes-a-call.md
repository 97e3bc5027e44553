# A reused address took a call that was meant for another pod

**Showed.** By reading: gRPC connects again by itself, so an address that changed pods between two pings got the client's calls. And if that pod had other tokens, its refusal of the first ping ended the client.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Only the answers to pings were checked, and by the client.

**Fix.** Every call names its pod, as the metadata `tenure-pod`. Any other pod answers `UNAVAILABLE`, before it looks at the token, so the client goes on to its other servers.

**Test.** `test_a_call_that_is_meant_for_another_pod_is_not_taken`.
