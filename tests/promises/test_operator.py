"""Every command of an operator's, against real daemons. `make test` runs this under ASan too.

Other tests look closely at what each does. These are for the daemons' sake: none may end by itself.
"""

import os
import re
from pathlib import Path

from local_pod import eventually, tenure
from ram import give_own_ram
from test_changes import follow_programs, server
from traffic import traffic


def succeeds(command, *arguments):
    """A change is rightly refused while a busy machine makes memories seem silent."""
    eventually(lambda: command(*arguments, check=False).returncode == 0, f"{arguments} succeeds")


def port_of(pod, server):
    return pod.json["servers"][server]["grpc"].rsplit(":", 1)[1]


def test_no_command_is_left_out_of_this_file():
    def commands_in(*words):
        text = tenure(*words, "--help").stdout.split("Testing and measuring")[0]
        return set(re.findall(r"(?m)^  ([a-z]+)  ", text))

    commands = commands_in() | commands_in("server") | commands_in("context") | commands_in("shard")
    assert {"doctor", "drain", "use"} < commands
    calls = Path(__file__).read_text().split("# The commands.\n")[-1]
    assert not {command for command in commands if f'"{command}"' not in calls}


# The commands.


def test_an_upgrade_to_the_release_that_runs_switches_nothing(pod):
    """tests/upgrade has the other releases."""
    for flags in ["--check"], []:
        assert "nothing to switch" in pod.cli("upgrade", *flags).stdout
    assert pod.status().restart_left_ms == 0


def test_looking_at_a_pod_and_saving_it(pod, tmp_path):
    epoch, _ = pod.move([0], primary=2)
    env = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
    for words in ("set", "a", "--dir", pod.dir), ("use", "a"), ("list",):
        tenure("context", *words, env=env)
    tenure("status", "--servers", "--groups", env=env)
    tenure("context", "remove", "a", env=env)
    tenure("completion", "bash")
    tenure("manual")
    succeeds(pod.cli, "doctor")
    succeeds(pod.cli, "propose", 1, 3)
    succeeds(pod.cli, "read", "0-9")
    succeeds(pod.cli, "history", 0)
    pod.cli("watch", "--epochs", 2)

    pod.cli("backup", tmp_path / "backup")
    pod.down()
    restored = tmp_path / "restored"
    tenure("restore", tmp_path / "backup", "--dir", restored, "--after-epoch", 0)
    try:
        tenure("up", "--dir", restored, "--detach", "--after-epoch", 0)
        succeeds(tenure, "read", "--dir", restored, 0, "--epoch", epoch)
    finally:
        tenure("down", "--dir", restored, "--destroy")


def test_changing_a_pod_under_load(pod):
    def change(*words, **options):
        return server(pod, *words, **options)

    pod.decided(1)
    pod.servers = range(2)  # Those that the load goes through.
    with traffic(pod):
        pod.cli("shards", "--total", 250, "240-249=0,1")
        change("drain", 4)
        succeeds(change, "replace", 4)
        change("undrain", 4)
        change("add", "--count", 1)
        succeeds(change, "remove", 3)
        pod.cli("fault", "cut", "--pick=ids:2", "--for-ms", 300)
        tenure("restart", "begin", "--dir", pod.dir)
        tenure("restart", "end", "--now", "--dir", pod.dir)
        change("zone", "4=1")
        change("weight", "4=2")
        change("list")
        pod.cli("rebalance", "--confirm")
    follow_programs(pod)
    pod.read_back()


def test_giving_a_dead_server_a_new_address(pod, start_machine):
    pod.decided(1)
    pod.processes[4].kill()
    pod.memories[4].kill()
    eventually(lambda: not pod.status().servers[4].memory_up, "it is missed")
    out = pod.dir / "servers"  # So that the paths to the files that all share still hold.
    like = "--like", pod.memories[0].command[-1], "--out", out
    server(pod, "replace", 4, "--address", f"127.0.0.2:{port_of(pod, 4)}", *like)
    start_machine(out / "server-4")
    pod.becomes_whole()

    # Each begins by dialing the old address, and finds the new one in a memory.
    for process in pod.processes[:4]:
        process.restart_empty()
    pod.move([0], primary=4)
    pod.read_back()


def test_recovering_groups_and_the_pod_map(pod):
    def doctor_says(words):
        eventually(lambda: words in pod.cli("doctor", check=False).stdout, f"doctor says {words}")

    pod.decided(1)
    for memory in pod.memories[:3]:
        memory.kill()
    doctor_says("the pod map's log has no quorum")
    assert "no quorum" in pod.cli("status").stdout
    for memory in pod.memories[:3]:
        memory.wipe()
        memory.start()
    doctor_says("--restart-map")
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    word = "--map-is-newest", len(pod.servers)
    succeeds(pod.cli, "recover", "--confirm", "--after-epoch", 1, *word)
    succeeds(tenure, "server", "undrain", "--dir", pod.dir, 0, "--restart-map", *word)
    doctor_says("`tenure resume`")
    succeeds(pod.cli, "resume", "--confirm")
    doctor_says("All is well")


def test_vouching_after_a_power_cut(make_pod):
    pod = make_pod(durability="disk")
    pod.decided(1)
    pod.cut_power()
    for program in pod.processes[:3] + pod.memories[:3]:
        program.start()

    def doctor_says(words):
        return words in pod.cli("doctor", check=False).stdout

    eventually(lambda: doctor_says("the pod map's log waits after a power cut"), "it waits")
    eventually(
        lambda: pod.cli("vouch", "0-2", "--confirm", check=False)
        and not doctor_says("tenure vouch"),
        "all logs resume",
    )
    pod.read_back()


def test_creating_and_deleting_a_shard(pod):
    for words in ("create", 777, "--request-id", "a"), ("show", 777), ("delete", 777, "--confirm"):
        succeeds(tenure, "shard", *words, "--dir", pod.dir)


def test_moving_a_shard(pod):
    succeeds(tenure, "shards", "7=1,2", "--dir", pod.dir)
    succeeds(tenure, "shard", "move", 7, 2, "--dir", pod.dir)
    assert pod.settles([7])[0][0] == 2


def test_making_a_pod_for_real_machines(pod, start_machine, tmp_path):
    pod.down()  # It lends its ports.
    servers = [f'{{ address = "localhost:{port_of(pod, i)}", rack = {i} }}' for i in range(3)]
    plan = f"servers = [{', '.join(servers)}]\n[pod]\nreplicas = 3\nshards = 30\n"
    (tmp_path / "plan.toml").write_text(plan)
    out = tmp_path / "out"
    tenure("init", tmp_path / "plan.toml", "--out", out)
    for config in out.glob("server-*/server.toml"):
        give_own_ram(config)
        start_machine(config.parent)
    succeeds(tenure, "begin", "--dir", out)
    succeeds(tenure, "doctor", "--dir", out)
    tenure("status", "--dir", out)
    tenure("certificate", "client", "alice", "--dir", out, "--out", out)
    tenure(
        "status", "--dir", out, "--cert-file", out / "alice.pem", "--key-file", out / "alice.key"
    )
