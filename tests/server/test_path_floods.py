"""A reader who has a process try its paths again and again."""

from collections import Counter

import tenure_pb2 as pb
from grpc import StatusCode
from harness import bearer, channel_to
from local_pod import tenure


def test_a_flood_of_trials_is_bounded_and_leaves_the_pod_deciding(make_pod):
    pod = make_pod()
    # A silent peer keeps each trial open for its full time.
    tenure("fault", "pause", "--dir", pod.dir, "--what=memory", "--pick=ids:1")
    try_paths = channel_to(pod.json["servers"][0]["grpc"]).unary_unary("/tenure.v1.Tenure/TryPaths")
    request = pb.TryPathsRequest(servers=range(4096)).SerializeToString()
    metadata = bearer(pod.json["read_token"])
    calls = [try_paths.future(request, metadata=metadata, timeout=120) for _ in range(500)]
    assert pod.decided(pod.epoch_now() + 1, [0])
    codes = Counter(call.code() for call in calls)
    assert set(codes) == {StatusCode.OK, StatusCode.RESOURCE_EXHAUSTED}, codes
    assert try_paths.future(request, metadata=metadata, timeout=120).code() == StatusCode.OK
