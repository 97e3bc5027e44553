"""Work on a storage daemon's stream does not pass for its silence."""

import queue

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually

SERVER = 1
TTL_MS = 200


def test_a_daemon_is_not_late_while_its_requests_wait_for_its_own_process(make_pod):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)
    log = pod.dir / f"servers/{SERVER}/process.log"
    # Each request is then with the process for three times the ttl, and the next is not read.
    pod.cli("fault", "slow", "--what", "process", "--pick", f"ids:{SERVER}", "--by-ms", 3 * TTL_MS)

    # All are sent at once, so the speed of this test has no say.
    requests = queue.SimpleQueue()
    requests.put(pb.ServeRequest(hello={"server": SERVER, "ttl_ms": TTL_MS, "nonce": 1}))
    for id in 1, 2, 3:
        requests.put(pb.ServeRequest(id=id, out_of_sync=[{"server": 2}]))
    requests.put(pb.ServeRequest(leaving=True))
    try:
        list(pod.call("Serve", iter(requests.get, None), SERVER))
    finally:
        requests.put(None)

    eventually(lambda: "reason=daemon_left" in log.read_text(), "it has left")
    assert "reason=daemon_late" not in log.read_text()
