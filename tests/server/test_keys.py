"""Tokens and certificates through a pod's life, as docs/keys.md tells an operator to handle them."""

import hashlib
import json
import shlex
import shutil
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from grpc import StatusCode
from harness import bearer, channel_to, code_of, connect, get, snapshot, split_address
from http2 import PREFACE, SETTINGS, frame, frames_from
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually, tenure
from machines import plan_for

NEW_TOKEN = "a-new-token-for-readers"


def channel(machines, server=0, client=None):
    address = machines.json["servers"][server]["grpc"]
    return channel_to(address, machines.dir / "ca.pem", client=client)


def page(machines, path, token=None):
    return get(machines.json["servers"][0]["http"], path, token, machines.dir / "ca.pem")


def watch_on(link, token=None):
    stub = tenure_pb2_grpc.TenureStub(link)
    stream = stub.Watch(pb.WatchRequest(), PATIENCE_S, bearer(token))
    next(stream)
    return stream


def goes_on(stream, machines):
    newest = max(
        group["settled_epoch"]
        for group in json.loads(tenure("status", "--dir", machines.dir, "--json").stdout)["groups"]
    )
    return any(one.epoch > int(newest) for response in stream for one in response.settled)


def is_cut_off(stream):
    with pytest.raises(grpc.RpcError) as ending:
        list(stream)
    return ending.value.code() == StatusCode.UNAVAILABLE


def certify(machines, name, out):
    tenure("certificate", "client", name, "--dir", machines.dir, "--out", out)
    return out / name


def give_role(machine, role, pattern):
    machine.edit("secrets.toml", rf"^{role} = \[\]", f'{role} = ["{pattern}"]')


def shown_by(address):
    return ssl.get_server_certificate(split_address(address), timeout=PATIENCE_S)


def test_clients_files_work_wherever_they_are_copied_and_hold_no_admin_token(machines, tmp_path):
    copy = tmp_path / "client"
    copy.mkdir()
    for name in "pod.json", "ca.pem":
        shutil.copy(machines.dir / name, copy)
        assert machines.admin_token not in (copy / name).read_text()
    hidden = machines.dir.rename(tmp_path / "elsewhere")
    tenure("read", "--dir", copy, 7)
    tenure("read", "--dir", "pod.json", 7, cwd=copy)
    eventually(lambda: tenure("propose", "--dir", copy, 7, 1, check=False).returncode == 0, "moved")
    refused = tenure("server", "undrain", 0, "--dir", copy, check=False)
    assert refused.returncode == 1 and "admin token" in refused.stderr
    tenure("server", "undrain", 0, "--dir", hidden)


def test_a_token_is_changed_by_sighup_and_only_its_holders_notice(machines):
    machine, old = machines[0], machines.json["read_token"]
    reader = watch_on(channel(machines), old)
    writer = watch_on(channel(machines), machines.json["token"])
    assert code_of(channel(machines), "Ping", token=NEW_TOKEN) == StatusCode.UNAUTHENTICATED

    machine.edit("secrets.toml", f'"{old}"', f'"{old}", "{NEW_TOKEN}"')
    assert machine.reload() == "event=reloaded"
    assert goes_on(reader, machines)

    machine.edit("secrets.toml", f'"{old}", ', "")
    assert machine.reload() == "event=reloaded"
    assert is_cut_off(reader) and goes_on(writer, machines)
    codes = [code_of(channel(machines), "Ping", token=token) for token in (old, NEW_TOKEN)]
    assert codes == [StatusCode.UNAUTHENTICATED, StatusCode.OK]
    assert [page(machines, "/api/status", token)[0] for token in (old, NEW_TOKEN)] == [401, 200]


def test_a_certificate_is_renewed_by_sighup_on_both_ports(machines):
    machine, server = machines[0], machines.json["servers"][0]
    watch, old = watch_on(channel(machines), machines.json["token"]), shown_by(server["grpc"])
    tenure("certificate", "server", "127.0.0.2", "--dir", machines.dir, "--out", machine.dir)
    assert shown_by(server["grpc"]) == old
    assert machine.reload() == "event=reloaded"
    new = (machine.dir / "tls.pem").read_text()
    assert shown_by(server["grpc"]) == shown_by(server["http"]) == new != old
    assert code_of(channel(machines), "Ping", token=machines.json["token"]) == StatusCode.OK
    assert goes_on(watch, machines)


def test_a_reload_of_unsound_files_changes_nothing_and_says_so(machines):
    machine, token = machines[0], machines.json["read_token"]
    machine.edit("secrets.toml", token, NEW_TOKEN)
    spoilt = {
        "tls.key": (machines[1].dir / "tls.key").read_text(),
        "tls.pem": "",
        "ca.pem": "nothing",
        "secrets.toml": "[tokens",
        "server.toml": "",
    }
    for name, text in spoilt.items():
        sound = (machine.dir / name).read_text()
        (machine.dir / name).write_text(text)
        assert machine.check().returncode == 2
        said = machine.reload()
        assert said.startswith("event=reload_failed") and name in said
        assert "\ntenure_reload_failed 1\n" in page(machines, "/metrics")[1]
        assert code_of(channel(machines), "Ping", token=token) == StatusCode.OK
        (machine.dir / name).write_text(sound)
    machine.edit("secrets.toml", "pod_key = .*", f'pod_key = "{"0" * 64}"')
    assert machine.reload() == "event=reloaded" and machine.events("pod_key_changed")
    assert "\ntenure_reload_failed 0\n" in page(machines, "/metrics")[1]
    assert code_of(channel(machines), "Status", token=NEW_TOKEN) == StatusCode.OK


def findings_of(machines):
    report = json.loads(tenure("doctor", "--dir", machines.dir, "--json", check=False).stdout)
    return [finding["what"] for finding in report["findings"]]


def await_findings(machines, *beginnings):
    def are_found():
        found = findings_of(machines)
        return len(found) == len(beginnings) and all(map(str.startswith, found, beginnings))

    eventually(are_found, f"doctor finds {beginnings}")


def test_a_pod_key_that_is_not_in_use_is_named_and_not_passed_on(machines, tmp_path):
    machine = machines[0]
    await_findings(machines)
    machine.edit("secrets.toml", "pod_key = .*", f'pod_key = "{"0" * 64}"')
    assert machine.reload() == "event=reloaded"
    await_findings(machines, "server 0: its secrets.toml has another pod_key")
    like = "--like", machine.dir / "server.toml", "--out", tmp_path / "new"
    added = tenure("server", "add", "127.0.0.9@3", "--dir", machines.dir, *like, check=False)
    assert "pod_key" in added.stderr


def test_a_reload_names_each_setting_that_is_not_in_force_until_a_restart(machines):
    machine = machines[0]
    machine.edit("pod.toml", "min_copies = .*", "min_copies = 1")
    machine.edit("server.toml", "^pod = ", 'daemon_hosts = ["127.0.0.99"]\npod = ')
    assert machine.reload() == "event=reloaded" and machine.events("settings_not_in_force")
    await_findings(machines, "server 0: edits of min_copies, daemon_hosts are not in force")
    machine.edit("pod.toml", "min_copies = .*", "min_copies = 2")
    machine.reload()
    await_findings(machines, "server 0: edits of daemon_hosts are not in force")
    machine.process.terminate()
    machine.process.wait()
    machine.process = machine.start("server")
    await_findings(machines)


def sign_anew(machines, machine, days):
    (machine.dir / "names").write_text(f"subjectAltName=IP:127.0.0.{2 + machines.index(machine)}")
    for command in (
        "req -new -key tls.key -subj /CN=server -out request",
        f"x509 -req -in request -CA {machines.dir}/ca.pem -CAkey {machines.dir}/ca.key"
        f" -days {days} -extfile names -out tls.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=machine.dir, check=True)


def test_a_reload_refuses_a_certificate_that_would_shut_clients_out(machines, tmp_path):
    machine, token = machines[0], machines.json["read_token"]
    machine.edit("secrets.toml", token, NEW_TOKEN)

    def expect_refusal(words):
        assert machine.check().returncode == 2
        assert words in machine.reload()
        assert code_of(channel(machines), "Ping", token=token) == StatusCode.OK

    sign_anew(machines, machine, -1)
    expect_refusal("has ended")
    stem = certify(machines, "client", tmp_path)
    for end in "pem", "key":
        shutil.copy(f"{stem}.{end}", machine.dir / f"tls.{end}")
    expect_refusal("not for a server")
    await_findings(machines, "server 0: its last reload failed")

    tenure("certificate", "server", "127.0.0.2", "--dir", machines.dir, "--out", machine.dir)
    assert machine.reload() == "event=reloaded"
    assert code_of(channel(machines), "Ping", token=NEW_TOKEN) == StatusCode.OK


def test_doctor_blames_no_server_by_chance(make_pod):
    pod = make_pod(servers=12, **SLOW_TO_SUSPECT)
    with ThreadPoolExecutor(4) as pool:
        for said in pool.map(lambda _: pod.cli("doctor", check=False).stdout, range(200)):
            assert "takes no call" not in said


def test_doctor_names_servers_whose_keys_differ_or_end(machines):
    await_findings(machines)
    old = machines.json["read_token"]
    for machine, odd in zip(machines, ("server 0", "server 2", None)):
        machine.edit("secrets.toml", old, NEW_TOKEN)
        machine.reload()
        await_findings(machines, *([f"{odd}: its keys differ from"] if odd else []))

    sign_anew(machines, machines[1], 7)
    assert machines[1].reload() == "event=reloaded"
    await_findings(machines, "server 1: its certificate")
    sign_anew(machines, machines[1], -1)
    machines[1].process.kill()
    machines[1].process.wait()
    machines[1].process = machines[1].start("server")  # Epochs need no certificate.
    eventually(lambda: machines[1].events("started"), "it has started")
    await_findings(machines, "server 1: the process is up, but takes no call")
    tenure("certificate", "server", "127.0.0.3", "--dir", machines.dir, "--out", machines[1].dir)
    assert machines[1].reload() == "event=reloaded"
    await_findings(machines)


def test_a_change_of_authorities_closes_only_what_a_retired_one_vouched_for(machines, tmp_path):
    machine, address = machines[0], machines.json["servers"][0]["grpc"]
    give_role(machine, "read", "*")
    machine.reload()
    stem = certify(machines, "old", tmp_path)
    by_token = watch_on(channel(machines), machines.json["token"])
    by_name = watch_on(channel(machines, client=stem))

    (machines.dir / "ca.key").unlink()
    tenure("certificate", "authority", "--dir", machines.dir)
    shutil.copy(machines.dir / "ca.pem", machine.dir)
    assert machine.reload() == "event=reloaded"
    assert goes_on(by_token, machines) and goes_on(by_name, machines)

    context = ssl.create_default_context(cafile=machines.dir / "ca.pem")
    context.load_cert_chain(f"{stem}.pem", f"{stem}.key")
    with connect(address) as slow:
        assert code_of(channel(machines), "Ping") == StatusCode.UNAUTHENTICATED  # It came later.
        end = "-----END CERTIFICATE-----\n"
        (machine.dir / "ca.pem").write_text(
            (machines.dir / "ca.pem").read_text().split(end)[0] + end
        )
        assert machine.reload() == "event=reloaded"
        with context.wrap_socket(slow, server_hostname="127.0.0.2") as link:
            link.sendall(PREFACE + frame(SETTINGS, 0, 0))
            assert next(frames_from(link), None) is None
    assert is_cut_off(by_name) and goes_on(by_token, machines)


def test_a_clients_certificate_has_the_role_of_its_name_until_that_is_taken_away(
    machines, tmp_path
):
    machine = machines[0]
    store, other = (certify(machines, name, tmp_path) for name in ("store-7", "printer"))
    assert code_of(channel(machines, client=store), "Ping") == StatusCode.UNAUTHENTICATED
    give_role(machine, "read", "store-*")
    machine.reload()
    link = channel(machines, client=store)
    assert code_of(link, "Ping") == StatusCode.OK
    assert code_of(link, "Propose") == StatusCode.PERMISSION_DENIED
    assert code_of(link, "Describe", token=machines.admin_token) == StatusCode.OK
    assert code_of(link, "Describe") == StatusCode.PERMISSION_DENIED
    assert code_of(channel(machines, client=other), "Ping") == StatusCode.UNAUTHENTICATED

    watch = watch_on(link)
    machine.edit("secrets.toml", r"store-\*", "store-8")
    machine.reload()
    assert is_cut_off(watch)
    assert code_of(channel(machines, client=store), "Ping") == StatusCode.UNAUTHENTICATED


def test_a_clients_certificate_replaces_only_a_clients(formatted):
    (formatted.dir / "lone.key").write_text("somebody's key")
    for name, folder in ("ca", formatted.dir), ("lone", formatted.dir), ("tls", formatted[0].dir):
        before = snapshot(folder)
        words = "certificate", "client", name, "--dir", formatted.dir, "--out", folder
        assert "choose another name" in tenure(*words, check=False).stderr
        assert snapshot(folder) == before
    keys = {Path(f"{certify(formatted, 'alice', formatted.dir)}.key").read_text() for _ in range(2)}
    assert len(keys) == 2


def test_only_a_current_client_certificate_of_a_trusted_authority_counts(machines, tmp_path):
    def made_by_openssl(name, days):
        stem = tmp_path / name
        command = f"req -new -newkey rsa:2048 -nodes -subj /CN=x -keyout {stem}.key"
        request = subprocess.check_output(["openssl", *command.split()], stderr=subprocess.DEVNULL)
        command = f"x509 -req -CA ca.pem -CAkey ca.key -days {days} -out {stem}.pem"
        subprocess.run(["openssl", *command.split()], input=request, cwd=machines.dir, check=True)
        return stem

    machine = machines[0]
    give_role(machine, "admin", "*")
    machine.reload()
    assert code_of(channel(machines), "Ping") == StatusCode.UNAUTHENTICATED
    good, expired = made_by_openssl("good", 1), made_by_openssl("expired", -1)
    watch = watch_on(channel(machines, client=good))

    (machines.dir / "ca.key").unlink()
    tenure("certificate", "authority", "--dir", machines.dir)
    foreign = certify(machines, "foreign", tmp_path)
    for client in expired, foreign, machines[1].dir / "tls":
        assert code_of(channel(machines, client=client), "Ping") == StatusCode.UNAVAILABLE, client

    end = "-----END CERTIFICATE-----\n"
    newest = (machines.dir / "ca.pem").read_text().split(end)[0] + end
    (machine.dir / "ca.pem").write_text(newest)
    machine.reload()
    assert is_cut_off(watch)
    assert code_of(channel(machines, client=good), "Ping") == StatusCode.UNAVAILABLE
    assert code_of(channel(machines, client=foreign), "Ping") == StatusCode.OK


def test_the_log_says_who_changed_recovered_and_vouched(machines, tmp_path):
    machine, alice = machines[0], certify(machines, "alice", tmp_path)
    give_role(machine, "admin", "alice")
    machine.reload()
    aim = "--server", machines.json["servers"][0]["grpc"], "--ca-file", machines.dir / "ca.pem"
    as_alice = "--cert-file", f"{alice}.pem", "--key-file", f"{alice}.key"
    tenure("server", "undrain", 2, *aim, *as_alice)
    mixed_up = tenure("status", *aim, *as_alice[:-1], machines.dir / "ca.key", check=False)
    assert mixed_up.returncode == 2 and "its own key" in mixed_up.stderr
    for method in "Recover", "Vouch":
        assert code_of(channel(machines), method, token=machines.admin_token) == StatusCode.OK

    eventually(lambda: machine.events("admin_call method=Vouch"), "all is logged")
    lines = machine.events("admin_call")
    entries = [dict(pair.split("=", 1) for pair in shlex.split(line)) for line in lines]
    calls = {entry["method"]: entry for entry in entries}
    assert calls["Change"]["certificate"] == "alice" and "token" not in calls["Change"]
    assert calls["Change"]["request"] == "undrain { servers: 2 }"
    fingerprint = hashlib.sha256(machines.admin_token.encode()).hexdigest()[:8]
    assert calls["Recover"]["token"] == calls["Vouch"]["token"] == fingerprint
    assert all(entry["from"].startswith("127.0.0.") for entry in entries)
    assert machines.admin_token not in (machine.dir / "server.log").read_text()


def test_a_server_that_is_added_is_trusted_by_clients_as_they_are(machines, tmp_path):
    trusted = shutil.copy(machines.dir / "ca.pem", tmp_path / "trusted.pem")
    address, like = f"127.0.0.9:{machines.ports[3]}", machines[0].dir / "server.toml"
    add = "server", "add", f"{address}@3", "--dir", machines.dir, "--like", like
    (machines.dir / "ca.key").chmod(0o644)
    assert tenure(*add, "--out", tmp_path / "new", check=False).returncode == 2
    assert address not in tenure("server", "list", "--dir", machines.dir).stdout
    (machines.dir / "ca.key").chmod(0o600)

    tenure(*add, "--out", tmp_path / "new")
    newcomer = machines.receive(tmp_path / "new/server-3")
    assert not {"ca.key", "admin.token"} & {file.name for file in newcomer.dir.iterdir()}
    newcomer.start_both()
    read = "read", 7, "--server", address, "--ca-file", trusted, "--token", machines.json["token"]
    eventually(lambda: tenure(*read, check=False).returncode == 0, "the newcomer answers")


@pytest.mark.parametrize("lacks", [None, "secrets.toml"])
def test_a_server_that_is_added_is_not_written_over_another_pods(machines, tmp_path, lacks):
    (tmp_path / "plan.toml").write_text(plan_for("abcde"))
    tenure("init", tmp_path / "plan.toml", "--out", tmp_path / "other")
    theirs = tmp_path / "other/server-3"
    if lacks:
        (theirs / lacks).unlink()
    before = (theirs / "pod.toml").read_text()

    address, like = f"127.0.0.9:{machines.ports[3]}", machines[0].dir / "server.toml"
    add = "server", "add", f"{address}@3", "--dir", machines.dir, "--like", like
    assert "another --out" in tenure(*add, "--out", theirs.parent, check=False).stderr
    assert (theirs / "pod.toml").read_text() == before
    tenure(*add, "--out", tmp_path / "new")
    machines.receive(tmp_path / "new/server-3").start_both()
    ping = lambda: code_of(
        channel_to(address, machines.dir / "ca.pem"), "Ping", token=machines.json["token"]
    )
    eventually(lambda: ping() == StatusCode.OK, "the newcomer answers")


def test_a_server_is_not_added_with_keys_that_have_been_retired(machines, tmp_path):
    stale, old = (
        shutil.copytree(
            machines[0].dir, tmp_path / "stale", ignore=shutil.ignore_patterns("memory")
        ),
        machines.json["read_token"],
    )
    for machine in machines:
        machine.edit("secrets.toml", old, NEW_TOKEN)
        assert machine.reload() == "event=reloaded"
    address = f"127.0.0.9:{machines.ports[3]}"
    flags = "--dir", machines.dir, "--like", stale / "server.toml", "--out", tmp_path / "new"
    for change in ("add", f"{address}@3"), ("replace", 2, "--address", address):
        refused = tenure("server", *change, *flags, check=False)
        assert refused.returncode == 2 and "Copy secrets.toml" in refused.stderr
    assert address not in tenure("server", "list", "--dir", machines.dir).stdout

    shutil.copy(machines[0].dir / "secrets.toml", stale)
    tenure("server", "add", f"{address}@3", *flags)
    machines.receive(tmp_path / "new/server-3").start_both()
    ping = lambda token: code_of(channel_to(address, machines.dir / "ca.pem"), "Ping", token=token)
    eventually(lambda: ping(NEW_TOKEN) == StatusCode.OK, "the newcomer answers")
    assert ping(old) == StatusCode.UNAUTHENTICATED


def test_a_server_is_not_added_with_other_settings_than_the_pods(machines, tmp_path):
    stale = shutil.copytree(
        machines[0].dir, tmp_path / "stale", ignore=shutil.ignore_patterns("memory")
    )
    current = (stale / "pod.toml").read_text()
    address = f"127.0.0.9:{machines.ports[3]}"
    flags = "--dir", machines.dir, "--like", stale / "server.toml", "--out", tmp_path / "new"
    for now, then, told in (
        ('failover = "early"', 'failover = "tick"', 'failover = "early", not "tick"'),
        ("rollbacks = 1", "rollbacks = 0", "rollbacks = 1, not 0"),
        ('address = "127.0.0.', 'address = "127.0.1.', "server 0 at 127.0.0."),
    ):
        assert now in current
        (stale / "pod.toml").write_text(current.replace(now, then))
        for change in ("add", f"{address}@3"), ("replace", 2, "--address", address):
            refused = tenure("server", *change, *flags, check=False)
            assert refused.returncode == 2 and told in refused.stderr
    assert address not in tenure("server", "list", "--dir", machines.dir).stdout

    shutil.copy(machines[0].dir / "pod.toml", stale)
    tenure("server", "add", f"{address}@3", *flags)
    assert (tmp_path / "new/server-3/pod.toml").read_text() == current


def test_one_server_with_other_settings_is_named_and_bars_a_newcomer(machines, tmp_path):
    def restart_with(old, new):
        machines[2].edit("pod.toml", old, new)
        machines[2].process.kill()
        machines[2].process.wait()
        machines[2].process = machines[2].start("server")

    restart_with('failover = "early"', 'failover = "tick"')
    instead = 'has failover = "tick", not "early"'
    await_findings(
        machines, f"server 2: its settings differ from those of servers 0-1: it {instead}"
    )

    add = "server", "add", f"127.0.0.9:{machines.ports[3]}@3", "--dir", machines.dir
    flags = "--like", machines[0].dir / "server.toml", "--out", tmp_path / "new"
    through = "--server", machines.json["servers"][0]["grpc"]
    refused = tenure(*add, *flags, *through, check=False)
    assert refused.returncode == 2 and f"server 2 runs with, which {instead}" in refused.stderr

    restart_with('failover = "tick"', 'failover = "early"')
    await_findings(machines)
    tenure(*add, *flags)


def test_a_connection_ends_when_its_certificate_does(machines, tmp_path):
    give_role(machines[0], "read", "brief")
    machines[0].reload()
    stem = certify(machines, "brief", tmp_path)
    (tmp_path / "index").touch()
    (tmp_path / "ca.conf").write_text(
        "[ca]\ndefault_ca = own\n[own]\ndatabase = index\nnew_certs_dir = .\nrand_serial = yes\n"
        "default_md = sha256\npolicy = names\n[names]\ncommonName = supplied\n"
    )
    end = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + 15))
    for command in (
        f"req -new -key {stem}.key -subj /CN=brief -out request",
        f"ca -batch -notext -config ca.conf -cert {machines.dir}/ca.pem -keyfile {machines.dir}/ca.key"
        f" -enddate {end} -in request -out {stem}.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True)
    lasting = watch_on(channel(machines), machines.json["token"])
    assert is_cut_off(watch_on(channel(machines, client=stem)))
    assert time.strftime("%Y%m%d%H%M%SZ", time.gmtime()) > end
    assert goes_on(lasting, machines)


def test_bad_requests_for_certificates_change_nothing(formatted, tmp_path):
    before = (formatted.dir / "ca.pem").read_text()
    out = "--out", tmp_path / "out"
    for words in [
        ("client", "../x", *out),
        ("client", "x" * 65, *out),
        ("client", "x", "--days", 0, *out),
        ("server", "a,DNS:b", *out),
        ("authority",),
    ]:
        assert tenure("certificate", *words, "--dir", formatted.dir, check=False).returncode == 2
    assert not (tmp_path / "out").exists() and (formatted.dir / "ca.pem").read_text() == before


def test_a_command_that_waits_still_says_that_tls_has_failed(machines, tmp_path):
    other = tmp_path / "other"
    other.mkdir()
    (other / "ca.pem").touch()
    tenure("certificate", "authority", "--dir", other)
    # One that is silent must not hide what is wrong with the others.
    machines[2].process.send_signal(signal.SIGSTOP)
    flags = "--dir", machines.dir, "--ca-file", other / "ca.pem", "--timeout", 6
    with ThreadPoolExecutor() as pool:
        commands = ["doctor"], ["read", 7], ["status"]
        for done in pool.map(lambda words: tenure(*words, *flags, check=False), commands):
            said = done.stdout + done.stderr
            assert done.returncode != 0 and "TLS handshake failed" in said and "keys.md" in said
