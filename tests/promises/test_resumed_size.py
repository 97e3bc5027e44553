"""`tenure up` tells the size that a pod has now."""

from local_pod import SLOW_TO_SUSPECT, eventually, tenure


def test_a_pod_that_has_grown_is_introduced_as_it_is(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    tenure("server", "add", "--count", 1, "--dir", pod.dir)
    pod.cli("shards", "--total", 300)
    pod.attach()
    eventually(lambda: all(pod.status(via).shards == 300 for via in pod.servers), "all know")
    pod.down()
    assert "6 processes and 6 memory hosts, 300 shards" in pod.cli("up", "--detach").stdout
