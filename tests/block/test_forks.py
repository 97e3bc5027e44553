"""A file that alone has acknowledged writes is set aside, however far the volume has gone since."""

import pytest
from local_pod import eventually
from rig import DATA_START, TIMEOUT_MS, VERSION, Disk, block_of
from test_one_volume import HOMES, VOLUME, kill_at_once, primary_and_others, version_of

GIVEN_UP = 77
OLD, *NEW = HOMES


@pytest.fixture
def rig(make_pod, make_rig):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, failback_after_ms=0)
    return make_rig(pod, [HOMES], least_copies=None)


def await_set(rig, servers):
    eventually(lambda: set(rig.candidates(VOLUME)) == set(servers), f"the set is {servers}")


def move_to(rig, homes):
    rig.pod.cli("shards", f"{VOLUME}={','.join(map(str, homes))}")


def reset_without_one_write(rig, how):
    """The volume goes on from the old copy and server 0's. The other two have one more write."""
    disk = Disk(rig.uris[VOLUME])
    disk.write(1)
    rig.freeze(OLD) if how == "paused" else rig.daemons[OLD].kill()
    disk.read()
    await_set(rig, NEW)
    disk.write(GIVEN_UP)
    kill_at_once(rig, NEW)
    rig.daemons[OLD].resume() if how == "paused" else rig.daemons[OLD].start()
    reset = "shards", f"{VOLUME}={OLD}", "--force", "--reset"
    eventually(lambda: rig.pod.cli(*reset, check=False).returncode == 0, "the set is reset")
    move_to(rig, [OLD, 0])
    await_set(rig, [OLD, 0])


def write_on(rig, restarts):
    disk = Disk(rig.start_gateway()[VOLUME])
    for _ in range(restarts):
        for number in range(3):
            disk.write(number)
        kill_at_once(rig, [OLD, 0])
        for server in OLD, 0:
            rig.daemons[server].start()
    disk.write(3)


@pytest.mark.parametrize(
    "how, restarts, fate",
    [
        ("paused", 0, "filled"),
        ("killed", 1, "filled"),
        ("paused", 1, "deleted"),
        ("killed", 13, "filled"),  # More forks than a label has room for.
    ],
)
def test_a_file_that_a_reset_has_passed_over_is_spared(rig, how, restarts, fate):
    reset_without_one_write(rig, how)
    write_on(rig, restarts)
    files = {server: rig.file(server, VOLUME).read_bytes() for server in NEW}
    assert all(file[DATA_START:].startswith(block_of(GIVEN_UP)) for file in files.values())
    if fate == "filled":
        move_to(rig, HOMES)
    for server in NEW:
        rig.daemons[server].start()
    if fate == "filled":
        await_set(rig, HOMES)
    else:
        eventually(lambda: not any(rig.file(s, VOLUME).exists() for s in NEW), "both are deleted")
    assert {server: rig.spared(server, VOLUME) for server in NEW} == {s: [files[s]] for s in NEW}
    assert rig.spared(0, VOLUME) == rig.spared(OLD, VOLUME) == []


@pytest.mark.parametrize("fate", ["filled", "deleted"])
def test_one_whose_last_write_was_never_acknowledged_is_not(rig, fate):
    disk = Disk(rig.uris[VOLUME])
    disk.write(1)
    primary, *others = primary_and_others(rig)
    for other in others:
        rig.links[primary, other].is_cut_by = block_of(GIVEN_UP)
    disk.begin_write(GIVEN_UP)
    eventually(lambda: block_of(GIVEN_UP) in rig.contents(primary, VOLUME), "one disk has it")
    rig.gateways[0].kill()
    rig.daemons[primary].kill()
    Disk(rig.other_uris[VOLUME]).read()
    kill_at_once(rig, others)
    if fate == "deleted":
        rig.homes = [others]
        move_to(rig, others)
    for server in others:
        rig.daemons[server].start()
    Disk(rig.other_uris[VOLUME]).read()
    rig.mend()
    if fate == "deleted":
        eventually(lambda: not rig.file(primary, VOLUME).exists(), "its file is deleted")
    assert not any(rig.spared(server, VOLUME) for server in HOMES)


def test_a_file_that_release_0_5_0_has_marked_is_spared(rig):
    disk = Disk(rig.uris[VOLUME])
    disk.write(GIVEN_UP)
    rig.daemons[OLD].kill()
    disk.write(2)
    epoch, writes, _ = version_of(rig, OLD)
    file = rig.file(OLD, VOLUME)
    had = file.read_bytes()
    had = had[: VERSION.size].ljust(DATA_START, b"\0") + had[DATA_START:]
    file.write_bytes(had)
    file.with_suffix(f".spared-{epoch}-{writes}").touch()
    rig.mend()
    assert had in rig.spared(OLD, VOLUME) and disk.read() == 2
