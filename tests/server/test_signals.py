"""Metrics, probes, the standard gRPC services and logs."""

import json
import re
import shlex
import subprocess

import tenure_pb2 as pb
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from grpc import StatusCode
from harness import ROOT, channel_to, code_of, get, metric
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually

SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"


def leader_of(pod):
    return pod.status().groups[0].leader


def test_metrics_are_clean_and_have_all_that_alerts_and_the_dashboard_use(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    leader = leader_of(pod)

    def page_with_measurements():
        """These are left out until there is something to say."""
        _, page = get(pod.json["servers"][leader]["http"], "/metrics")
        late = "map_log_has_quorum", "disk_left_seconds", "server_primaries"
        return all(name in page for name in late) and page

    page = eventually(page_with_measurements, "the map's log and the disk have been looked at")
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    assert "shard=" not in page
    for file in "prometheus/alerts.yml", "grafana/tenure.json":
        used = set(re.findall(r"\b(?:tenure|process)_\w+", (ROOT / "deploy" / file).read_text()))
        # Other tests find these, in pods with TLS and with storage daemons.
        used -= {"tenure_certificate_expiry_timestamp_seconds", "tenure_daemon_up"}
        assert used and used <= set(re.findall(r"^\w+", page, re.MULTILINE))

    def growing():
        names = 'tenure_group_settled_epoch{group="0"}', "tenure_commit_seconds_count"
        return [metric(pod, name, leader) for name in (*names, "tenure_memory_requests_total")]

    before = growing()
    eventually(lambda: all(b < a for b, a in zip(before, growing())), "the counts grow")


def test_probes_follow_the_memories(pod):
    server = pod.json["servers"][0]
    channel = channel_to(server["grpc"])
    check = channel.unary_unary("/grpc.health.v1.Health/Check")
    eventually(lambda: get(server["http"], "/readyz")[0] == 200, "it is ready")
    changes = channel.unary_stream("/grpc.health.v1.Health/Watch")(b"", PATIENCE_S)
    assert SERVING in changes

    for memory in pod.memories:
        memory.kill()
    assert next(changes) == NOT_SERVING
    eventually(lambda: get(server["http"], "/readyz")[0] == 503, "it is not ready")
    assert (check(b""), get(server["http"], "/livez")[0]) == (NOT_SERVING, 200)
    pod.restart_dead()
    assert next(changes) == SERVING
    assert code_of(channel, "/grpc.health.v1.Health/Check", b"\x0a\x01x") == StatusCode.NOT_FOUND


def reflection_messages(tmp_path):
    out = tmp_path / "reflection.desc"
    source = "grpc/reflection/v1alpha/reflection.proto"
    subprocess.run(["protoc", "-I/usr/share/grpc-proto", f"-o{out}", source], check=True)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(descriptor_pb2.FileDescriptorSet.FromString(out.read_bytes()).file[0])
    make = message_factory.MessageFactory(pool).GetPrototype
    name = "grpc.reflection.v1alpha.ServerReflection"
    return [make(pool.FindMessageTypeByName(name + end)) for end in ("Request", "Response")]


def test_reflection_describes_the_api(pod, tmp_path):
    request, response = reflection_messages(tmp_path)
    for version in "v1", "v1alpha":
        call = channel_to(pod.json["servers"][0]["grpc"]).stream_stream(
            f"/grpc.reflection.{version}.ServerReflection/ServerReflectionInfo",
            request.SerializeToString,
            response.FromString,
        )
        questions = [
            request(list_services=""),
            request(file_containing_symbol="tenure.v1.Tenure.Watch"),
            request(file_by_filename="absent.proto"),
        ]
        listed, found, absent = call(iter(questions), PATIENCE_S)
        assert "tenure.v1.Tenure" in [s.name for s in listed.list_services_response.service]
        assert found.file_descriptor_response.file_descriptor_proto == [pb.DESCRIPTOR.serialized_pb]
        assert absent.error_response.error_code == StatusCode.NOT_FOUND.value[0]


def test_json_agrees_with_grpc_and_the_page_is_served(pod):
    address, token = pod.json["servers"][2]["http"], pod.json["read_token"]
    epoch, value = pod.move([7], 3)
    history = json.loads(get(address, f"/api/history?shard=7&from={epoch - 1}&count=2", token)[1])
    assert history["epochs"] == [str(epoch - 1), str(epoch)]
    assert list(zip(history["primaries"], history["tags"])) == pod.decided(epoch - 1, [7]) + [value]
    status = json.loads(get(address, "/api/status", token)[1])
    assert (status["answered_by"], status["servers"][2]["http"]) == (2, address)
    for query in "", "shard=x", "shard=200", "shard=4294967296", "shard=1&from=1&count=257":
        assert get(address, f"/api/history?{query}", token)[0] == 400, query
    assert get(address, f"/api/history?shard=1&from={2**64 - 1}&count=3", token)[0] == 400
    assert get(address, "/")[1] == (ROOT / "web/index.html").read_text()
    assert get(address, "/../pod.json")[0] == 404


def test_logs_are_structured_and_quiet_while_all_is_well(make_pod):
    # So long a timeout that nothing looks dead, however busy the machine is.
    pod = make_pod(timeout_ms=5000, heartbeat_ms=20)
    pod.becomes_whole()
    logs = sorted(pod.dir.glob("servers/*/*.log"))
    before = [log.read_text() for log in logs]
    pod.move([1], 1)
    pod.await_tick(pod.epoch_now() + 10)
    assert [log.read_text() for log in logs] == before
    pod.down()
    for log in logs:
        lines = log.read_text().splitlines()
        entries = [dict(pair.split("=", 1) for pair in shlex.split(line)) for line in lines]
        assert all({"time", "level", "program", "server"} < set(entry) for entry in entries)
        assert (entries[0]["event"], entries[-1]["event"]) == ("started", "stopped")
