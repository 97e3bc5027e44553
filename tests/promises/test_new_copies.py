"""Which servers a shard may gain as copies, after a replacement and during a drain."""

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from test_resume import candidates, recover_from_lost_disks

DECIDED, CONFLICT = pb.SetCandidatesResponse.DECIDED, pb.SetCandidatesResponse.CONFLICT


def force(pod, shard, version, servers, reset=False):
    entry = {"shard": shard, "version": version, "servers": servers, "reset": reset}
    request = pb.SetCandidatesRequest(force=True, entries=[entry])
    return pod.call("SetCandidates", request).verdicts[0]


def restarting_map(pod):
    return "--restart-map", "--map-is-newest", len(pod.servers)


def replace(pod, server, *flags):
    tenure("server", "replace", "--dir", pod.dir, server, *flags)
    pod.attach()


def test_a_change_that_is_repeated_after_a_replacement_adds_no_blank_machine(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    assert [force(pod, shard, 0, [1]) for shard in (0, 1)] == [DECIDED, DECIDED]
    replace(pod, 3)
    assert [force(pod, 0, 1, [3], reset=True) for _ in range(2)] == [CONFLICT, CONFLICT]
    now = candidates(pod, 0)
    assert now.servers == [1] and force(pod, 0, now.version, [3], reset=True) == DECIDED


def test_a_list_from_before_a_replacement_adds_no_blank_machine(make_pod):
    def ask(made_on):
        lists = {"candidates": [{"shard": 0, "servers": [1, 3]}]}
        return pod.call("Change", pb.ChangeRequest(shards=lists, made_on_map=made_on))

    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0=1")
    before = pod.call("Change", pb.ChangeRequest(shards={})).map_version
    replace(pod, 3)
    assert "blank machine" in ask(before).reason and candidates(pod, 0).servers == [1]
    pod.cli("shards", "0=1,3")


def test_storage_that_keeps_no_sets_needs_no_force_after_a_replacement(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0-11=1,2,3")
    tenure("shard", "create", "--dir", pod.dir, "--candidates", "1,3")
    replace(pod, 3)
    pod.cli("shards", "0-5=1,2,3")
    assert [candidates(pod, shard).servers for shard in (5, 6)] == [[1, 2, 3], [1, 2]]
    pod.becomes_whole()
    recover_from_lost_disks(pod)
    pod.cli("resume", "--confirm")


def test_resume_gives_no_shard_to_a_replaced_only_candidate_without_force(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0=3")
    replace(pod, 3, "--disk-is-lost", "--confirm")
    pod.becomes_whole()
    recover_from_lost_disks(pod)
    refusal = pod.cli("resume", "--confirm", check=False)
    assert refusal.returncode == 1 and "`tenure shards 0=SERVERS --force`" in refusal.stderr
    pod.cli("resume", "--confirm", "1-199")
    pod.cli("shards", "0=1", "--force", "--reset", *restarting_map(pod))
    eventually(lambda: pod.settles([0]) == [(1, 0)], "the good copy is the primary")


def test_a_removed_server_in_its_list_does_not_hide_that_a_blank_machine_is_the_only_copy(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT | dict(servers=6))
    pod.cli("shards", "0=3,5")
    tenure("server", "remove", "--dir", pod.dir, 5, "--force")
    replace(pod, 3, "--disk-is-lost", "--confirm")
    del pod.processes[5], pod.memories[5]
    pod.servers = range(5)
    pod.becomes_whole()
    recover_from_lost_disks(pod)
    refusal = pod.cli("shards", "0=3,1", *restarting_map(pod), check=False)
    assert refusal.returncode != 0 and "blank machine" in refusal.stderr
    refusal = pod.cli("resume", "--confirm", check=False)
    assert refusal.returncode == 1 and "`tenure shards 0=SERVERS --force`" in refusal.stderr
    pod.cli("resume", "--confirm", "1-199")
    pod.cli("shards", "0=1", "--force", "--reset", *restarting_map(pod))
    eventually(lambda: pod.settles([0]) == [(1, 0)], "the good copy is the primary")


def test_the_wait_for_copies_that_no_storage_adds_back_names_the_step_that_ends_it(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    tenure("shard", "create", "--dir", pod.dir, 500, "--candidates", "1,3")
    replace(pod, 3)
    undrain = "server", "undrain", "--dir", pod.dir, 3, "--wait-in-sync"
    said = lambda: tenure(*undrain, "--wait", 5, check=False).stderr
    eventually(lambda: "repeat `tenure shards`" in said(), "it gives up, and names the step")
    pod.cli("shards", "500=1,3")
    tenure(*undrain)


def test_shards_that_are_added_after_a_loss_name_the_step_that_gives_them_primaries(pod):
    pod.settles()
    recover_from_lost_disks(pod)
    assert "`tenure resume`" in pod.cli("shards", "--total", 210, *restarting_map(pod)).stdout
    pod.cli("resume", "--confirm")
    pod.cli("shards", "--total", 220)
    eventually(lambda: min(pod.settles([205, 215]))[0] >= 0, "both additions have primaries")


def test_no_forced_set_rests_on_a_drained_server_and_a_dead_one(make_pod):
    pod = make_pod(min_copies=1, **SLOW_TO_SUSPECT)
    pod.settles()
    assert force(pod, 0, 0, [1, 2, 3]) == DECIDED
    pod.processes[2].kill()
    eventually(lambda: not pod.status().servers[2].process_up, "it is found dead")
    tenure("server", "drain", "--dir", pod.dir, 1)
    refusal = pod.cli("shards", "0=1,2", "--force", check=False)
    assert refusal.returncode == 1 and "undrain" in refusal.stderr
    tenure("server", "undrain", "--dir", pod.dir, 1)
    pod.cli("shards", "0=1,2", "--force")
