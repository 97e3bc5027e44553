"""Every shard may have a list, however many calls the command needs for them."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import tenure_pb2 as pb
from local_pod import CHANNEL_OPTIONS, PATIENCE_S, SLOW_TO_SUSPECT, tenure

TOTAL = 300_000


def lists_of(pod, shards):
    reply = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=shards))
    return [list(one.servers) for one in reply.candidates]


def test_more_lists_than_one_call_takes(make_pod):
    pod = make_pod(servers=5, shards=100, **SLOW_TO_SUSPECT)
    first, last = f"0-{TOTAL - 2}=1,2", TOTAL - 1

    # The mistake is in the second call's part.
    refused = pod.cli("shards", "--total", TOTAL, first, f"{last}=9", check=False)
    assert (
        refused.returncode == 1
        and f'nothing has changed: "{last}=9": there is no server 9' in refused.stderr
    )
    assert pod.call("Status", pb.StatusRequest()).shards == 100
    assert lists_of(pod, [0, 99]) == [[], []]

    before = pod.epoch_now()
    pod.cli("shards", "--total", TOTAL, first, f"{last}=3")
    added = [100, 262_143, 262_144, last]
    assert lists_of(pod, [0, *added]) == [[1, 2]] * 4 + [[3]]
    assert pod.settles(added) == [(1, 0)] * 3 + [(3, 0)]
    for epoch in range(before, pod.epoch_now()):
        for (primary, _), home in zip(pod.decided(epoch, added), [1, 1, 1, 3]):
            assert primary in (-1, home), f"a new shard is born with its list, not so in {epoch}"
    assert len(pod.call("Describe", pb.DescribeRequest()).map) < 1000


def test_a_file_of_lists_is_read_whole_or_refused(make_pod, tmp_path):
    pod, file = make_pod(servers=5, shards=100, **SLOW_TO_SUSPECT), tmp_path / "lists"
    for data, cause in (b"# B\r0=1\r", "carriage returns"), ("0=1\n".encode("utf-16"), "UTF-8"):
        file.write_bytes(data)
        refused = pod.cli("shards", "--file", file, "1=2", check=False)
        assert refused.returncode == 2 and cause in refused.stderr
    assert lists_of(pod, [0, 1]) == [[], []]
    file.write_bytes("0=1\r\n".encode("utf-8-sig"))
    pod.cli("shards", "--file", file, "1=2")
    assert lists_of(pod, [0, 1]) == [[1], [2]]


class WithAnOldMap(grpc.GenericRpcHandler):
    """Passes calls on to a pod. Ping tells of fewer shards, as a process that has just started may."""

    def __init__(self, pod, shards):
        self.channel = grpc.insecure_channel(pod.json["servers"][0]["grpc"], CHANNEL_OPTIONS)
        self.shards = shards

    def service(self, call):
        def pass_on(request, _):
            ask = self.channel.unary_unary(call.method)
            answer = ask(request, metadata=call.invocation_metadata, timeout=PATIENCE_S)
            if not call.method.endswith("/Ping"):
                return answer
            ping = pb.PingResponse.FromString(answer)
            ping.shards = self.shards
            return ping.SerializeToString()

        return grpc.unary_unary_rpc_method_handler(pass_on)


def test_a_set_is_found_though_the_server_asked_has_yet_to_hear_of_its_shard(make_pod):
    pod = make_pod(servers=5, shards=100, **SLOW_TO_SUSPECT)
    pod.cli("shards", "--total", 200, "150=1,2")
    assert pod.set_as_primary(150, [1]) == pb.SetCandidatesResponse.DECIDED
    late = grpc.server(ThreadPoolExecutor(4), [WithAnOldMap(pod, shards=100)])
    address = f"127.0.0.1:{late.add_insecure_port('127.0.0.1:0')}"
    late.start()
    try:
        command = "shards", "--server", address, "--token", pod.json["token"], "150=3"
        tenure(*command)
        assert lists_of(pod, [150]) == [[1]]
        tenure(*command, "--force", "--reset")
    finally:
        late.stop(0)
    assert lists_of(pod, [150]) == [[3]]
