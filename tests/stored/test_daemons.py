"""Pods with storage daemons, whose logs have the kinds of record that 0.5.0 and 0.6.0 write."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
import tenure_pb2 as pb
from local_pod import eventually
from stored_pod import check_epochs, keep_ram, recorded, without

LIST_RECORDS = Path(os.environ["TENURE_BUILD"], "tests/stored/list-records")
OLDER_CASES = {3, 5, 11}  # Of docs/formats.md. The pods of earlier releases have those.
KINDS_OF_FORMAT_4 = {
    *(f"case {case}" for case in range(20) if case not in OLDER_CASES),
    "checkpoint",
    "members",
    "fork",
    "seal with moves",
    "seal with incarnations",
    "seal with untagged values",
    "seal with new runs",
    "seal with a view",
    "seal with refusals",
    "seal with renewals",
    "seal with early values",
    "view by rule 4",
    "view with runs",
    "view with pins",
    "view that keeps primaries",
    "view that leaves vacancies",
    "growth beyond doubt",
    "growth in doubt",
    "roster with a restart",
    "roster with a swap",
    "lists that overrule",
    "deaths of shards",
    "refused request",
    "request for another group",
    "forced sets of primaries",
    "forced sets of operators",
    "forced sets that lose a copy",
    "evictions from sets",
    "evictions that raise versions",
}
# Format 5 has other records for sets. Only the pod of 0.5.0 has a seal with renewals.
KINDS_OF_FORMAT_5 = KINDS_OF_FORMAT_4 - {
    *(f"case {case}" for case in (4, 9, 17)),
    *(kind for kind in KINDS_OF_FORMAT_4 if kind.startswith("forced sets")),
    "seal with renewals",
    "view by rule 4",
    "lists that overrule",
    "evictions that raise versions",
} | {
    *(f"case {case}" for case in (20, 21, 23)),
    "view by rule 5",
    "view with an excusal",
    "hand-over with resignations",
    "shrinks",
    "resets",
}
KINDS = {"0.5.0": KINDS_OF_FORMAT_4, "0.6.0": KINDS_OF_FORMAT_5}
pytestmark = pytest.mark.parametrize("release", KINDS)


def test_its_backup_has_every_kind_of_record(release, unpack):
    backup = unpack(f"{release}-daemons") / "full.backup"
    listed = subprocess.run([LIST_RECORDS, backup], capture_output=True, text=True, check=True)
    assert {line.split(":")[0] for line in listed.stdout.splitlines()} == KINDS[release]


def check_answers(pod, record):
    """These are the same in the pod and in one that is restored from it."""
    for shard in 0, 1:
        shown = lambda: pod.call("GetShard", pb.GetShardRequest(shard=shard)).verdict
        eventually(lambda: shown() == pb.ShardResponse.DECIDED, "its group is led")
    check_epochs(pod, record)
    assert pod.standings() == record["standings"]
    assert pod.renewals(record["history"][-1][0]) == record["renewals"] != []
    if "all_homes" in record:
        assert pod.homes(record["shards"]) == record["all_homes"]
    for request, outcome in record["creations"]:
        assert pod.creation(pb.CreateShardRequest(**request)) == outcome
    for request in record["refused"]:
        assert pod.call("Propose", pb.ProposeRequest(**request)).outcomes == [pb.OUTCOME_REFUSED]


def stored_sets(pod, record):
    """As this release leaves them: a set that loses a removed server stays as new as it was."""
    removed = pod.taken_out()

    def as_left(one):
        servers, version = without(removed, one["servers"], one["version"])
        is_new = one["is_new"] or (one["version"] == 0 and version > 0)
        return one | {"servers": servers, "version": version, "is_new": is_new}

    return list(map(as_left, record["sets"]))


def check_claims(pod, claims):
    """The interim primary still has its tenures, and no other run can have their tokens."""
    for server in claims["without_process"]:
        os.kill(pod.json["servers"][server]["process"]["pid"], signal.SIGKILL)

    def verdicts(life):
        request = pb.SetCandidatesRequest(**claims["request"] | {"life": life})
        return set(pod.call("SetCandidates", request).verdicts)

    life = claims["request"]["life"]
    assert verdicts(life + 1) == {pb.SetCandidatesResponse.DEPOSED}
    assert verdicts(life) == {pb.SetCandidatesResponse.DECIDED}


@pytest.mark.parametrize("rebooted", [False, True], ids=["stopped", "rebooted"])
def test_the_pod_gives_every_answer_that_it_gave(release, rebooted, unpack, pod_in):
    top = unpack(f"{release}-daemons")
    if not rebooted:
        keep_ram(top)
    pod, record = pod_in(top / "pod"), recorded(top, "pod")
    for _ in "as it was stored", "as this release has written it":
        pod.start()
        check_answers(pod, record)
        wanted = stored_sets(pod, record)
        assert pod.sets(record["shards"]) == wanted
        check_claims(pod, record["claims"])
        pod.stop()


@pytest.mark.parametrize("backup", ["early.backup", "full.backup"])
def test_a_backup_restores_every_answer(release, backup, unpack, pod_in):
    top = unpack(f"{release}-daemons")
    pod, record = pod_in(top / "again"), recorded(top, backup)
    pod.cli("restore", top / backup, "--after-epoch", 0)
    pod.start()
    check_answers(pod, record)

    # A restore puts every set in doubt, and changes nothing else of them.
    def undoubted(sets):
        return [one | {"in_doubt": False, "lost_through": 0} for one in sets]

    wanted = stored_sets(pod, record)
    assert undoubted(pod.sets(record["shards"])) == undoubted(wanted)
