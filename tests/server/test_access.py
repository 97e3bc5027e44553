"""Who gets in: tokens, TLS, and where a daemon will listen."""

import json
import ssl
import urllib.error
from pathlib import Path

import pytest
import tenure_pb2 as pb
from grpc import StatusCode
from harness import TINY, channel_to, code_of, daemon, get, metric, pod_json
from local_pod import tenure

# The weakest token that may make each call.
NEEDS = {
    **dict.fromkeys(["Read", "Watch", "GetCandidates", "Status", "Ping", "Begin"], "read_token"),
    "TryPaths": "read_token",
    "Propose": "write_token",
    "KeepAlive": "write_token",
    "Serve": "write_token",
    "SetCandidates": "write_token",
    "GetShard": "read_token",
    "ListShards": "read_token",
    **dict.fromkeys(["CreateShard", "DeleteShard"], "token"),
    **dict.fromkeys(["Recover", "Vouch", "Change", "Rebalance", "Describe", "ReadLog"], "token"),
}
TOKENS = ["read_token", "write_token", "token"]


def test_every_call_needs_a_token_of_this_pod_that_is_strong_enough(make_pod):
    pod, other = make_pod(), make_pod()
    assert set(NEEDS) == set(pb.DESCRIPTOR.services_by_name["Tenure"].methods_by_name)
    channel = channel_to(pod.json["servers"][0]["grpc"])
    proposal = pb.ProposeRequest(epoch=1, shards=[0], primaries=[0], tags=[1]).SerializeToString()
    no_change = pb.ChangeRequest(drain=pb.ChangeRequest.Servers()).SerializeToString()
    on_time = pb.KeepAliveRequest(ttl_ms=100).SerializeToString()
    about_shards = {
        "CreateShard": pb.CreateShardRequest(request_id=1).SerializeToString(),
        "DeleteShard": pb.DeleteShardRequest(shard=1, born=0).SerializeToString(),
    }
    farewell = pb.ServeRequest(hello={"ttl_ms": 100}, leaving=True).SerializeToString()
    for method, weakest in NEEDS.items():
        request = {"Propose": proposal, "Change": no_change, "KeepAlive": on_time}.get(method, b"")
        request = farewell if method == "Serve" else request
        request = about_shards.get(method, request)
        for token in None, "guess", pod.json["token"][:-1], other.json["token"]:
            assert code_of(channel, method, request, token) == StatusCode.UNAUTHENTICATED
        for name in TOKENS:
            enough = TOKENS.index(name) >= TOKENS.index(weakest)
            expected = StatusCode.OK if enough else StatusCode.PERMISSION_DENIED
            assert code_of(channel, method, request, pod.json[name]) == expected, (method, name)
    assert metric(pod, 'tenure_calls_total{method="Read",code="UNAUTHENTICATED"}') == 4


def test_a_refused_proposal_never_wins(pod):
    epoch = pod.epoch_now() + 10
    request = pb.ProposeRequest(epoch=epoch, shards=[0], primaries=[1], tags=[9], at_once=True)
    channel = channel_to(pod.json["servers"][0]["grpc"])
    for token in None, pod.json["read_token"]:
        assert code_of(channel, "Propose", request.SerializeToString(), token) != StatusCode.OK
    assert pod.decided(epoch, [0])[0][1] == 0


def test_http_shows_the_pod_only_to_a_token(pod):
    address = pod.json["servers"][0]["http"]
    for path in (
        "/api/overview",
        "/api/status",
        "/api/servers",
        "/api/read?shard=0",
        "/api/history?shard=0&from=1",
    ):
        assert [get(address, path, token)[0] for token in (None, "guess")] == [401, 401]
        assert get(address, path, pod.json["read_token"])[0] == 200
    for path in "/", "/metrics":
        assert not any(pod.json[name] in get(address, path)[1] for name in TOKENS)


def test_a_role_may_have_a_second_token_while_the_first_is_retired(pod):
    secrets = pod.dir / "secrets.toml"
    second = "a-second-token-for-readers"
    secrets.write_text(secrets.read_text().replace("read = [", f'read = ["{second}", '))
    pod.processes[0].restart_empty()
    pod.status()
    channel = channel_to(pod.json["servers"][0]["grpc"])
    for token in second, pod.json["read_token"]:
        assert code_of(channel, "Ping", token=token) == StatusCode.OK


def test_with_tls_nothing_is_served_without_it(spawn, tmp_path):
    for name in "ours", "theirs":
        tenure("up", "--dir", tmp_path / name, "--detach", "--tls", *TINY)
    ours, theirs = pod_json(tmp_path / "ours"), pod_json(tmp_path / "theirs")
    server, token = ours["servers"][1], ours["token"]
    assert (tmp_path / "ours/tls.key").stat().st_mode & 0o777 == 0o600

    codes = [
        code_of(channel_to(server["grpc"], trusted), "Status", token=token)
        for trusted in (ours["ca_file"], theirs["ca_file"], None)
    ]
    assert codes == [StatusCode.OK, StatusCode.UNAVAILABLE, StatusCode.UNAVAILABLE]
    _, body = get(server["http"], "/api/status", token, ours["ca_file"])
    assert json.loads(body)["pod_id"] == ours["pod_id"]
    with pytest.raises(urllib.error.URLError) as refusal:
        get(server["http"], "/livez", ca_file=theirs["ca_file"])
    assert isinstance(refusal.value.reason, ssl.SSLCertVerificationError)
    with pytest.raises(OSError):
        get(server["http"], "/livez")


@pytest.mark.parametrize("name", ["tenure-server", "tenure-memory"])
def test_a_daemon_refuses_to_start_in_an_unsafe_way(pod, name):
    config = Path(pod.processes[0].command[-1])
    second = daemon(name, config)
    assert second.returncode == 2 and "in use" in second.stderr

    config.write_text(config.read_text() + 'listen = "0.0.0.0"\n')
    open_wide = daemon(name, config)
    assert open_wide.returncode == 2 and "0.0.0.0 without TLS" in open_wide.stderr
    config.write_text(config.read_text() + "allow_plaintext = true\n")
    assert daemon(name, config, "--check").returncode == 0

    (pod.dir / "secrets.toml").chmod(0o644)
    exposed = daemon(name, config)
    assert exposed.returncode == 2 and "chmod 600" in exposed.stderr
    (pod.dir / "secrets.toml").chmod(0o600)


def test_a_writers_watch_of_one_server_names_a_run_or_says_that_it_looks_on(pod):
    def code(token, via=0, **fields):
        request = pb.WatchRequest(primary=0, **fields).SerializeToString()
        with channel_to(pod.json["servers"][via]["grpc"]) as channel:
            return code_of(channel, "Watch", request, pod.json[token])

    beginnings = (
        {},
        {"early": True},
        {"early": True, "from_epoch": 1},
        {"groups": [0], "resume_after": [0]},
    )
    for fields in beginnings:
        for token, via in ("write_token", 0), ("token", 1):
            assert code(token, via, **fields) == StatusCode.INVALID_ARGUMENT
            assert code(token, via, onlooker=True, **fields) == StatusCode.OK
        assert code("read_token", **fields) == StatusCode.OK
    assert code("write_token", early=True, life=0) == StatusCode.INVALID_ARGUMENT
    assert code("write_token", early=True, life=7) == StatusCode.OK
    assert code("write_token", from_epoch=1) == StatusCode.OK
