"""A volume shares nothing with one whose deleted shard had its number."""

import json
import re

import nbd
import pytest
from local_pod import eventually, tenure
from rig import DONE, TIMEOUT_MS, Disk
from test_one_volume import version_of

HOMES = [1, 2, 3]
VOLUME = 0
OLD, NEW = 41, 42


@pytest.fixture
def rig(make_pod, make_rig):
    rig = make_rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), [HOMES])
    Disk(rig.uris[VOLUME]).write(OLD)
    return rig


def create_again(rig):
    shard = [VOLUME, "--dir", rig.pod.dir]
    tenure("shard", "delete", *shard, "--born", 0)
    created = tenure("shard", "create", *shard, "--candidates", ",".join(map(str, HOMES)), "--json")
    return json.loads(created.stdout)["born"]


def restart_with(rig, born, rename=None):
    rig.config["volumes"][VOLUME]["born"] = born
    for server in HOMES:
        daemon, file = rig.daemons[server], rig.folder / f"daemon-{server}.json"
        daemon.release()
        volumes = {"volumes": rig.config["volumes"]}
        file.write_text(json.dumps(json.loads(file.read_text()) | volumes))
        if rename:
            (daemon.dir / rename[0]).rename(daemon.dir / rename[1])
        daemon.start()


def test_the_new_volume_is_empty(rig):
    restart_with(rig, create_again(rig))
    assert Disk(rig.start_gateway()[VOLUME]).read() == 0


def test_a_client_of_the_old_volume_does_not_reach_the_new(rig):
    old = Disk(rig.uris[VOLUME])
    restart_with(rig, create_again(rig))
    new = Disk(rig.start_gateway()[VOLUME])
    new.write(NEW)
    with pytest.raises(nbd.Error):
        old.write(OLD)
    with pytest.raises(nbd.Error):
        old.read()
    assert new.read() == NEW


def test_old_files_are_served_only_once_an_operator_has_renamed_them(rig):
    born = create_again(rig)

    def advice():
        tokens = [version_of(rig, server)[0] for server in HOMES]
        assert max(tokens) < born, "the new shard was taken over with the old files"
        return re.search(r'`"born": (\d+)`.*rename each (\S+) to (\S+)\n', rig.log())

    advised, *names = eventually(advice, "a daemon asks for an operator").groups()
    for server in HOMES:
        eventually(lambda: rig.ask(server, VOLUME)[0] != DONE, "the old volume is not served")
    restart_with(rig, int(advised), names)
    assert Disk(rig.start_gateway()[VOLUME]).read() == OLD
