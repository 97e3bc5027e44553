"""`tenure init`, how the daemons are linked, and the files of deploy/."""

import fcntl
import os
import re
import signal
import subprocess

import pytest
from grpc import StatusCode
from harness import ROOT, channel_to, code_of, daemon, get, snapshot
from local_pod import PATIENCE_S, TENURE, tenure
from machines import plan_for
from ram import give_own_ram


def test_daemons_start_from_inits_folders_anywhere_and_in_any_order(formatted):
    out = formatted.dir
    secrets = [out / name for name in ("pod.json", "admin.token", "ca.key")]
    for secret in *secrets, formatted[0].dir / "secrets.toml", formatted[2].dir / "tls.key":
        assert secret.stat().st_mode & 0o777 == 0o600

    order = [("server", 2), ("memory", 0), ("server", 0), ("memory", 2), ("memory", 1)]
    daemons = [formatted[i].start(half) for half, i in order]
    formatted.await_decisions()
    clients = formatted.json
    assert get(clients["servers"][2]["http"], "/livez", ca_file=out / clients["ca_file"])[0] == 200

    for number, running in enumerate(daemons):
        running.send_signal(signal.SIGINT if number % 2 else signal.SIGTERM)
    assert [running.wait(PATIENCE_S) for running in daemons] == [0] * 5


def test_a_ram_dir_on_a_disk_is_refused_until_it_is_moved(formatted):
    first = formatted[0]
    first.edit("server.toml", "ram_dir = .*", f'ram_dir = "{ROOT}/no/such/folder"')
    if subprocess.check_output(["stat", "-fc%T", ROOT], text=True) == "tmpfs\n":
        pytest.skip("the source is on no disk")
    assert "is not in RAM" in first.check().stderr
    for half in "memory", "server":
        assert first.start(half).wait(PATIENCE_S) == 2
        assert "to a folder on a tmpfs" in (first.dir / f"{half}.log").read_text()
    assert not (ROOT / "no").exists()

    give_own_ram(first.dir / "server.toml")
    for machine in formatted:
        machine.start_both()
    formatted.await_decisions()


@pytest.mark.parametrize(
    "plan, words",
    [
        (plan_for(["a", "b"]), "3 to 4096 servers"),
        (plan_for("abc", "tls = false"), "allow_plaintext = true"),
        (plan_for("abc", "shard = 5"), "plan.toml:5: pod.shard: unknown key"),
    ],
)
def test_init_refuses_a_bad_plan(tmp_path, plan, words):
    (tmp_path / "plan.toml").write_text(plan)
    done = tenure("init", tmp_path / "plan.toml", "--out", tmp_path / "out", check=False)
    assert done.returncode == 2 and words in done.stderr
    assert not (tmp_path / "out").exists()


def test_init_never_formats_twice(tmp_path):
    command = ["init", ROOT / "deploy/plan.toml", "--out", tmp_path]
    tenure(*command)
    assert daemon("tenure-server", tmp_path / "server-4/server.toml", "--check").returncode == 0
    before = snapshot(tmp_path)
    assert tenure(*command, check=False).returncode == 2
    for out in tmp_path / "absent/..", "":
        assert tenure(*command[:-1], out, check=False).returncode == 2
    assert snapshot(tmp_path) == before


def test_the_memory_host_links_nothing_of_the_protocol():
    def namespaces(name):
        symbols = subprocess.check_output(["nm", "-C", TENURE.with_name(name)], text=True)
        return set(re.findall(r" [Tt] tenure::(consensus|ownership|pod)::", symbols))

    if "__sanitizer" in subprocess.check_output(["nm", TENURE], text=True):
        pytest.skip("in a sanitized program the linker keeps code that nothing calls")
    assert namespaces("tenure-server") == {"consensus", "ownership", "pod"}
    assert namespaces("tenure-memory") == set()


def test_the_daemons_take_debians_libraries_as_they_are_and_override_nothing():
    def libraries(name):
        listing = subprocess.check_output(["ldd", TENURE.with_name(name)], text=True)
        return set(re.findall(r"lib(\S+)\.so\S* =>", listing))

    assert libraries("tenure-memory") >= {"sodium", "stdc++", "fmt"}
    assert libraries("tenure-server") >= {"ssl", "crypto", "nghttp2", "protobuf", "sodium"}
    for name in "tenure", "tenure-server", "tenure-memory":
        symbols = subprocess.check_output(["nm", TENURE.with_name(name)], text=True)
        assert not re.findall(
            r" T ((?:SSL|EVP|nghttp2|sodium|gpr|grpc|_ZN9grpc_core)_?.*)", symbols
        )


def test_a_log_that_nobody_reads_holds_up_no_epoch_no_call_and_no_stop(formatted):
    unread, full = os.pipe()
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    daemons = [m.start(half, stderr=full) for m in formatted for half in ("memory", "server")]
    formatted.await_decisions()
    channel = channel_to(formatted.json["servers"][0]["grpc"], formatted.dir / "ca.pem")
    for _ in range(600):  # Each is logged.
        assert code_of(channel, "Vouch", token=formatted.admin_token) == StatusCode.OK
    tenure("read", "--dir", formatted.dir, 7)

    for running in daemons[2:]:
        running.terminate()
    assert [running.wait(PATIENCE_S) for running in daemons[2:]] == [0] * 4
    for running in daemons[:2]:
        running.terminate()
    os.close(full)
    with open(unread, errors="replace") as pipe:
        log = pipe.read()
    # It has kept the newest lines.
    assert log.count("event=stopped") == 2 and 100 < log.count("event=admin_call") <= 256


def test_alerts_pass_their_tests_and_each_has_a_runbook():
    rules = ROOT / "deploy/prometheus"
    subprocess.run(["promtool", "test", "rules", rules / "alerts_test.yml"], check=True)
    alerts = set(re.findall(r"alert: (\w+)", (rules / "alerts.yml").read_text()))
    assert alerts == set(re.findall(r"alertname: (\w+)", (rules / "alerts_test.yml").read_text()))
    assert alerts == set(re.findall(r"## (Tenure\w+)", (ROOT / "docs/runbook.md").read_text()))


def test_the_units_limit_their_memory():
    for unit in (ROOT / "deploy/systemd").iterdir():
        assert re.search(r"^MemoryMax=\d+G\nMemorySwapMax=0$", unit.read_text(), re.M)


def test_both_daemons_wait_for_the_clock_but_not_for_ever():
    units = ROOT / "deploy/systemd"
    for half in "memory", "server":
        text = (units / f"tenure-{half}.service").read_text()
        assert re.search(
            "^Wants=.* tenure-clock.service\nAfter=.* tenure-clock.service$", text, re.M
        )
    text = (units / "tenure-clock.service").read_text()
    programs = re.search(r"^ExecStart=-(\S+/timeout) \d+ (\S+)$", text, re.M).groups()
    assert all(os.access(program, os.X_OK) for program in programs)


def test_the_units_let_both_daemons_have_a_real_time_thread():
    for half in "memory", "server":
        text = (ROOT / f"deploy/systemd/tenure-{half}.service").read_text()
        assert "\nLimitRTPRIO=1\n" in text and "\nRestrictRealtime" not in text


def test_the_units_are_hardened():
    units = list((ROOT / "deploy/systemd").iterdir())
    judge = ["systemd-analyze", "security", "--offline=true", "--threshold=20", *units]
    subprocess.run(judge, check=True, stdout=subprocess.DEVNULL)
