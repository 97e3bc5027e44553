"""Until the switch is decided, a new release changes nothing, and may be refused."""

import tomllib

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import eventually, tenure
from releases import LONG_RESTART, NEXT, PRESENT, WITH_NEW_FORMAT


def files_in(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def restart_process(machines, server):
    machines.pod.processes[server].kill()
    machines.pod.processes[server].start()


def test_a_new_process_waits_and_writes_nothing_until_the_old_package_is_back(machines):
    process = machines.pod.processes[2]
    machines.install(WITH_NEW_FORMAT)
    process.stop()
    before = files_in(process.dir)
    process.start()
    machines.logs("event=awaiting_release")
    eventually(lambda: not machines.pod.status().servers[2].process_up, "it counts as down")
    machines.pod.settles()
    assert files_in(process.dir) == before
    machines.install(PRESENT)
    machines.all_come_to_run(PRESENT)


def test_a_process_that_waits_joins_at_the_switch(machines):
    machines.install(NEXT)
    restart_process(machines, 2)
    machines.logs("event=awaiting_release")
    eventually(lambda: not machines.pod.status().servers[2].process_up, "it counts as down")
    machines.pod.processes[3].kill()
    eventually(lambda: not machines.pod.status().servers[3].process_up, "another is down")
    said = NEXT.run("doctor", "--dir", machines.pod.dir, status=1)
    assert "server 2: the process runs another release than the pod, and waits" in said
    assert "server 3: the process is down" in said
    assert "The pod runs an earlier release than this command" in said
    machines.install(PRESENT, [3])
    machines.pod.processes[3].start()
    eventually(lambda: machines.pod.status().servers[3].process_up, "that one is back")
    machines.install(NEXT, [3])
    assert "No process runs on server 2" in machines.upgrade(NEXT, *LONG_RESTART)
    machines.all_come_to_run(NEXT)


def test_processes_that_restart_before_the_switch_run_the_program_that_the_package_kept(machines):
    for server in machines.pod.servers:
        kept = machines.bin(server).parent / f"lib/tenure/protocol-{PRESENT.protocol}"
        kept.mkdir(parents=True)
        (kept / "tenure-server").symlink_to(PRESENT.folder / "tenure-server")
    machines.install(NEXT)
    machines.pod.restart_processes()
    machines.all_come_to_run(PRESENT)
    machines.upgrade(NEXT, *LONG_RESTART)
    machines.all_come_to_run(NEXT)


def test_the_check_names_each_server_that_is_not_ready(machines):
    pod = machines.pod
    version = machines.ping(0).map_version
    machines.install(NEXT, [0, 2, 4])
    (machines.bin(4) / "tenure-server").unlink()
    config = pod.dir / "servers/2/server.toml"
    sound = config.read_text()
    config.write_text("unknown_key = 1\n" + sound)
    for flags in ["--check"], []:
        said = machines.upgrade(NEXT, *flags, status=1)
        assert f"On servers 1,3, release {PRESENT.version} is installed" in said
        assert "On server 2, " in said and "unknown_key" in said
        assert "On server 4, " in said and "cannot be run" in said
    assert machines.ping(0).map_version == version and pod.status().restart_left_ms == 0
    config.write_text(sound)
    machines.install(NEXT)
    machines.upgrade(NEXT, *LONG_RESTART)
    machines.all_come_to_run(NEXT)


def test_a_new_key_of_the_pod_that_the_hosts_lack_bars_the_switch(machines):
    secrets = machines.pod.dir / "secrets.toml"
    sound = secrets.read_text()
    key = tomllib.loads(sound)["pod_key"]
    secrets.write_text(sound.replace(key, key[::-1]))
    machines.install(NEXT)
    assert "Put the old one back" in machines.upgrade(NEXT, status=1)
    secrets.write_text(sound)
    machines.upgrade(NEXT, *LONG_RESTART)


def test_a_bare_call_cannot_switch_to_a_release_that_is_not_there(machines):
    pod = machines.pod
    upgrade = pb.ChangeRequest(upgrade=dict(protocol=NEXT.protocol, restart_ms=60_000))
    machines.install(NEXT)
    machines.upgrade(NEXT, "--check")
    answer = pod.call("Change", upgrade)
    assert answer.verdict == answer.REFUSED and "no restart has been announced" in answer.reason
    tenure("restart", "begin", "--dir", pod.dir, *LONG_RESTART)
    machines.install(PRESENT)
    with pytest.raises(grpc.RpcError, match="has not found a release installed"):
        pod.call("Change", upgrade)


def test_no_switch_comes_during_a_replacement(machines):
    pod = machines.pod
    prepare = pb.ChangeRequest(replace=dict(server=3, only_prepare=True))
    eventually(lambda: pod.call("Change", prepare).verdict == pb.ChangeResponse.DECIDED, "it is")
    machines.install(NEXT)
    assert "Let that finish first" in machines.upgrade(NEXT, status=1)
    tenure("server", "undrain", "--dir", pod.dir, 3)
    machines.upgrade(NEXT, *LONG_RESTART)
    machines.all_come_to_run(NEXT)
