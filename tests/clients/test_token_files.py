"""A token is changed under running clients and storage daemons, as docs/keys.md says."""

import contextlib
import hashlib
import json
import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import c_link
import grpc
import pytest
import tenure
from local_pod import SLOW_TO_SUSPECT, eventually
from local_pod import tenure as run_tenure
from tenure import ServeEvent
from test_serve import Daemon, await_tenures

NEW_TOKEN = "a-new-token-for-daemons"
TTL_S = 2  # The pod has no `keepalive`, so this only sets how often a daemon calls.


def fingerprint(token):
    return hashlib.sha256(token.encode()).hexdigest()[:8]


def doctor(pod, *flags):
    return run_tenure("doctor", "--dir", pod.dir, *flags, check=False).stdout


def report_on(pod):
    return json.loads(doctor(pod, "--json"))


def users_of(pod, token):
    """The servers at which it is in use, or None if none takes it."""
    tokens = {one["fingerprint"]: one["in_use_at"] for one in report_on(pod)["tokens"]}
    return tokens.get(fingerprint(token))


class Rig:
    """Server 1 has a daemon whose token is in a file."""

    def __init__(self, pod, file):
        self.pod, self.file, self.old = pod, file, pod.json["write_token"]
        self.secrets = (pod.dir / "secrets.toml").read_text()
        self.daemon = None

    def take_only(self, *tokens):
        listed = ", ".join(f'"{token}"' for token in tokens)
        (self.pod.dir / "secrets.toml").write_text(self.secrets.replace(f'"{self.old}"', listed))
        logs = [self.pod.dir / f"servers/{id}/process.log" for id in self.pod.servers]
        before = [log.read_text().count("event=reloaded") for log in logs]
        for process, log, count in zip(self.pod.processes, logs, before):
            process.signal(signal.SIGHUP)
            eventually(lambda: log.read_text().count("event=reloaded") > count, "it has reloaded")

    def is_served_in_the_same_run(self):
        held = next(iter(self.daemon.held.values()))
        id = self.daemon.link.change_set(held.shard, held.token, held.version, [1])
        is_decided = self.daemon.answer(id).kind == ServeEvent.DECIDED
        return is_decided and not self.daemon.told(ServeEvent.LOST_ALL)

    @contextlib.contextmanager
    def reading(self):
        """The C link does nothing unless it is called."""
        done = Event()

        def read():
            while not done.wait(0.01):
                self.daemon.read()

        with ThreadPoolExecutor() as pool:
            reader = pool.submit(read)
            try:
                yield
            finally:
                done.set()
                reader.result()


@pytest.fixture(params=["python", "c"])
def rig(request, make_pod, tmp_path):
    pod = make_pod(servers=3, racks=3, replicas=3, candidates=3, **SLOW_TO_SUSPECT)
    rig = Rig(pod, tmp_path / "token")
    rig.file.write_text(f"\ufeff{rig.old}\r\n")
    address = pod.json["servers"][1]["grpc"]
    if request.param == "c":
        library = request.getfixturevalue("c_library")
        link = c_link.CLink(library, 1, TTL_S, address=address, token=f"file:{rig.file}")
    else:
        with tenure.Client([address], token_file=rig.file, learn_servers=False) as client:
            link = client.serve(1, ttl=TTL_S, address=address)
    rig.daemon = await_tenures(pod, Daemon(link), 1)
    yield rig
    link.leave()


def test_a_token_is_changed_in_its_file_and_the_run_goes_on(rig):
    rig.take_only(rig.old, NEW_TOKEN)
    assert users_of(rig.pod, rig.old) == [1] and users_of(rig.pod, NEW_TOKEN) == []
    assert f"{fingerprint(NEW_TOKEN)}  write  none" in doctor(rig.pod)
    with rig.reading():
        rig.file.write_text(NEW_TOKEN)
        eventually(lambda: users_of(rig.pod, NEW_TOKEN) == [1], "it shows the new one")
        eventually(lambda: users_of(rig.pod, rig.old) == [], "the old one can be retired")
        rig.take_only(NEW_TOKEN)
    assert rig.is_served_in_the_same_run()


def test_doctor_names_a_token_that_was_retired_too_early(rig):
    def causes():
        return [one["what"] for one in report_on(rig.pod)["findings"] if "shut out" in one["what"]]

    with rig.reading():
        rig.take_only(NEW_TOKEN)
        (cause,) = eventually(causes, "it names the cause")
        assert cause.startswith("server 1:") and fingerprint(rig.old) in cause
        rig.take_only(rig.old, NEW_TOKEN)
        assert not causes()
    assert rig.is_served_in_the_same_run()


def test_a_token_that_no_server_takes_yet_does_not_stop_a_daemon(rig):
    with rig.reading():
        rig.file.write_text(NEW_TOKEN)
        eventually(lambda: fingerprint(NEW_TOKEN) in doctor(rig.pod), "it has been tried")
    assert rig.is_served_in_the_same_run()


def test_a_clients_calls_take_the_token_that_its_file_has_now(make_pod, tmp_path):
    pod = make_pod(servers=3, racks=3, replicas=3, **SLOW_TO_SUSPECT)
    (file := tmp_path / "token").write_text(pod.json["write_token"])
    address = pod.json["servers"][1]["grpc"]
    with tenure.Client([address], token_file=file, learn_servers=False) as client:

        def is_denied():
            try:
                client.propose(client.coming_epoch(), {0: tenure.Value(1, 0)})
            except tenure.Error as error:
                return error.code == grpc.StatusCode.PERMISSION_DENIED
            return False

        assert not is_denied()
        file.write_text(pod.json["read_token"])
        eventually(is_denied, "its proposals carry the token that may only read")
        file.write_text(pod.json["write_token"])
        eventually(lambda: not is_denied(), "they carry the first token again")


@pytest.mark.parametrize("text", ["", "two tokens", "t\u00f6ken"])
def test_an_unsound_file_is_named(tmp_path, text, request):
    (file := tmp_path / "token").write_text(text)
    with pytest.raises(ValueError, match=str(file)):
        tenure.Client(["127.0.0.1:1"], token_file=file)
    library = request.getfixturevalue("c_library")
    link = c_link.CLink(library, 1, TTL_S, address="127.0.0.1:1", token=f"file:{file}")
    assert str(file) in link.error
    link.leave()
