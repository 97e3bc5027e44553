"""`coming_epoch` on a real pod whose logs are ahead of time, while they change their leader."""

import time

import tenure
from local_pod import SLOW_TO_SUSPECT, eventually
from local_pod import tenure as command


def test_it_has_not_settled_though_the_leader_has_just_died(make_pod):
    pod = make_pod(epoch_ms=200, shards=60, **SLOW_TO_SUSPECT)
    command("fault", "--dir", pod.dir, "skew", "--what=memory", "--pick=all", "--by-ms=60000")
    eventually(lambda: min(pod.read().epochs) > pod.epoch_now() + 250, "the logs are ahead")
    command("fault", "--dir", pod.dir, "undo")
    for _ in range(5):
        pod.decided(max(pod.read().epochs) + 2)
        settled, leader = min(pod.read().epochs), pod.status().groups[0].leader
        address = pod.json["servers"][(leader + 3) % len(pod.servers)]["grpc"]
        with tenure.Client([address], token=pod.json["token"], learn_servers=False) as client:
            assert client.coming_epoch() > settled
            pod.processes[leader].kill()
            end = time.monotonic() + 0.5
            while time.monotonic() < end:
                assert min(client.coming_epoch(), client.coming_epoch(0)) > settled
        pod.processes[leader].start()
