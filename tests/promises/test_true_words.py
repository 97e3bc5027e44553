"""An operator's command succeeds only if what it promises is so."""

import subprocess

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually, tenure
from test_changes import server
from test_maintenance import restart


def primaries_of(pod):
    return [primary for primary, _ in pod.settles()]


def test_restart_end_fails_if_the_time_ran_out_before_it_was_called(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()

    def runs_out():
        restart(pod, "begin", "--for", "1ms", check=False)
        return all(pod.status(id).restart_ran_out for id in pod.servers)

    eventually(runs_out, "the time runs out")
    assert "ran out" in restart(pod, "end", check=False).stderr
    restart(pod, "end", "--now")
    eventually(lambda: not restart(pod, "end", check=False).returncode, "no restart is left")


def test_a_rebalance_is_refused_in_a_restart_and_does_not_outlast_it(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    server(pod, "drain", 4, "--force")
    server(pod, "undrain", 4)
    restart(pod, "begin", "--for", "10m")
    eventually(lambda: all(pod.status(id).restart_left_ms for id in pod.servers), "all know")
    assert "restart is under way" in pod.cli("rebalance", "--confirm", check=False).stderr
    pod.call("Rebalance", pb.RebalanceRequest(confirmed=True))
    pod.decided(pod.epoch_now() + 10)
    pod.await_tick(pod.epoch_now() + 70)
    restart(pod, "end")
    pod.decided(pod.epoch_now() + 10)
    assert 4 not in primaries_of(pod) or pod.status().verdicts
    pod.cli("rebalance", "--confirm")
    assert 4 in primaries_of(pod)


def test_a_drain_does_not_succeed_while_its_server_leads(make_pod):
    pod = make_pod(servers=10, replicas=3, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    servers = pod.status().servers
    last, *others = [each.id for each in servers if each.cell != servers[0].cell]
    for id in others:
        pod.processes[id].kill()

    def ballots_once_it_leads():
        groups = [group for group in pod.status().groups if group.cell == servers[last].cell]
        leads = all(group.led and group.leader == last for group in groups)
        return leads and {group.id: group.ballot for group in groups}

    def says_why():
        ballots = eventually(ballots_once_it_leads, "it leads")
        done = server(pod, "drain", last, "--wait", 2, check=False)
        if done.returncode == 0:
            # That is right only if it has stalled, and another cell has taken all of its groups.
            after = pod.status().groups
            assert all(after[id].ballot != ballot for id, ballot in ballots.items())
            server(pod, "undrain", last)
            return False
        assert done.returncode == 1
        return "no other process of that cell serves" in done.stderr

    eventually(says_why, "the drain says what it waits for")
    pod.processes[others[0]].start()
    server(pod, "drain", last)


def test_a_leading_zero_is_no_sign_of_an_octal_number(make_pod):
    pod = make_pod(shards="0100")
    assert pod.status().shards == 100
    pod.settles()

    def complaint():
        return tenure("shard", "delete", 7, "--born", "0100", "--dir", pod.dir, check=False).stderr

    eventually(lambda: "not 100" in complaint(), "it is read as a hundred")


def test_callers_without_a_parent_of_their_own_share_no_drain(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()

    def drain(*words):
        command = ["unshare", "--map-root-user", "--pid", "--fork", TENURE, "server", "drain", "2"]
        return subprocess.run([*command, "--dir", pod.dir, *words], capture_output=True, text=True)

    def is_refused():
        refusal = drain().stderr
        return "is drained already" in refusal and refusal

    refusal = eventually(is_refused, "a second caller is refused")
    assert drain("--owner", refusal.split('"')[-2]).returncode == 0
