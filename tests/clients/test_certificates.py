"""The Python client with a certificate in place of a token."""

import json

import grpc
import local_pod
import pytest
import tenure
from local_pod import PATIENCE_S, eventually


def test_a_certificate_gets_in_with_the_role_of_its_name(tmp_path):
    up = "up", "--dir", tmp_path, "--detach"
    local_pod.tenure(*up, "--tls", "--servers=3", "--replicas=3", "--shards=30")
    try:
        local_pod.tenure("certificate", "client", "alice", "--dir", tmp_path, "--out", tmp_path)
        secrets = tmp_path / "secrets.toml"
        secrets.write_text(secrets.read_text().replace("read = []", 'read = ["alice"]'))
        local_pod.tenure("down", "--dir", tmp_path)
        local_pod.tenure(*up)

        servers = [s["grpc"] for s in json.loads((tmp_path / "pod.json").read_text())["servers"]]
        files = {"ca_pem": "ca.pem", "certificate_pem": "alice.pem", "key_pem": "alice.key"}
        keys = {key: (tmp_path / name).read_bytes() for key, name in files.items()}
        with tenure.Client(servers, timeout=PATIENCE_S, **keys) as client:
            eventually(lambda: client.read([7])[0].outcome == tenure.Outcome.DECIDED, "it reads")
            with pytest.raises(tenure.Error) as refusal:
                client.propose(1, {7: tenure.Value(0, 1)})
            assert refusal.value.code == grpc.StatusCode.PERMISSION_DENIED
        with pytest.raises(ValueError):
            tenure.Client(servers, **(keys | {"key_pem": None}))
        with pytest.raises(ValueError, match="ca_pem is damaged"):
            tenure.Client(servers, ca_pem=keys["ca_pem"][:300])

        for file in tmp_path / "pod.json", tmp_path / "ca.pem":
            file.write_text(file.read_text(), encoding="utf-8-sig", newline="\r\n")
        with tenure.Client.for_dir(tmp_path, timeout=PATIENCE_S) as client:
            eventually(lambda: client.read([7])[0].outcome == tenure.Outcome.DECIDED, "it reads")
    finally:
        local_pod.tenure("down", "--dir", tmp_path, "--destroy")


@pytest.mark.parametrize("text", ["abc\n", "\ufeffabc", "x y"])
@pytest.mark.parametrize("name", ["token", "pod_id"])
def test_a_word_that_no_header_can_carry_is_refused_by_name(name, text):
    with pytest.raises(ValueError, match=f"^{name} has a space") as refusal:
        tenure.Client(["127.0.0.1:1"], **{name: text})
    assert text not in str(refusal.value)
