"""A `Change` that may have come through an HTTP/2 proxy must name its map."""

import http2
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually
from test_late_changes import DRAIN, UNDRAIN


def test_a_try_that_a_proxy_delivers_late_undoes_nothing(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)

    def deliver(request):
        """As a proxy does, it answers the server's pings itself."""
        with http2.greet(pod.json["servers"][0]["grpc"]) as link:
            path = "/tenure.v1.Tenure/Change"
            link.sendall(http2.call(1, path, request.SerializeToString(), pod.json["token"]))
            frames = link.makefile("rb")
            while True:
                head = frames.read(9)
                payload = frames.read(int.from_bytes(head[:3], "big"))
                if head[3] == http2.PING:
                    link.sendall(http2.frame(http2.PING, 1, 0, payload))
                if head[3] == http2.HEADERS and head[4] & http2.END_STREAM:
                    return pod.status().servers[2].standing

    assert pod.call("Change", DRAIN).verdict == pb.ChangeResponse.DECIDED
    assert pod.call("Change", UNDRAIN).verdict == pb.ChangeResponse.DECIDED
    assert deliver(DRAIN) == pb.STANDING_SERVING
    dated = pb.ChangeRequest(drain=DRAIN.drain, made_on_map=pod.status().map_version)
    eventually(lambda: deliver(dated) == pb.STANDING_DRAINED, "one that names its map is taken")
