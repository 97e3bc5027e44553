"""`tenure shard list` and the libraries' listings, on real pods."""

import json

import grpc
import pytest
import tenure
from local_pod import SLOW_TO_SUSPECT, eventually
from local_pod import tenure as run_tenure

SHARDS = 25_000  # Three pages in a pod of five groups.


@pytest.fixture
def pod(make_pod):
    pod = make_pod(shards=SHARDS, candidates=2, **SLOW_TO_SUSPECT)
    pod.decided(1, shards=range(5))
    return pod


def shard_cli(pod, *arguments, **options):
    return run_tenure("shard", *arguments, "--dir", pod.dir, **options)


def listed(pod, *flags):
    return list(map(json.loads, shard_cli(pod, "list", "--json", *flags).stdout.splitlines()))


def numbers(pod, *flags):
    return [shard["shard"] for shard in listed(pod, *flags)]


def test_every_shard_that_exists_is_listed_once_as_show_gives_it(pod, client):
    client.delete_shard(7, 0)
    far = client.create_shard(number=SHARDS + 30_001, servers=[4, 2, 0]).number
    shards = listed(pod)
    assert [shard["shard"] for shard in shards] == [*range(7), *range(8, SHARDS), far]
    for shard in shards[::2499] + shards[-1:]:
        shown = json.loads(shard_cli(pod, "show", shard["shard"], "--json").stdout)
        assert shard == {name: shown.get(name, False) for name in shard}
    names = "shard born primary tag token set version homes short in_doubt".split()
    assert [dict(zip(names, shard)) for shard in client.list_shards()] == shards
    table = shard_cli(pod, "list", "--from", SHARDS).stdout.splitlines()
    assert [line.split() for line in table] == [
        ["SHARD", "PRIMARY", "TOKEN", "VERSION", "SET", "HOMES"],
        [str(far), "4", str(shards[-1]["token"]), "1", "4,2,0", "4,2,0"],
    ]

    cut = shard_cli(pod, "list", "--json", "--limit", 10_239)  # Just the first page.
    assert len(cut.stdout.splitlines()) == 10_239 and "--from 10240\n" in cut.stderr
    assert numbers(pod, "--from", 10_239, "--limit", 2) == [10_239, 10_240]
    assert numbers(pod, "--from", 2**32 - 1) == []


def test_the_filters_find_the_shards_that_dead_servers_leave_behind(pod, client):
    homes = {shard["shard"]: shard["homes"] for shard in listed(pod)}
    assert numbers(pod, "--short") == numbers(pod, "--no-primary") == []
    for dead in 3, 4:
        pod.processes[dead].kill()

    def where(is_wanted):
        return [shard for shard in homes if is_wanted(homes[shard])]

    orphans = where(lambda own: set(own) == {3, 4})
    eventually(lambda: numbers(pod, "--no-primary") == orphans, "both have been missed")
    assert orphans and [s.number for s in client.list_shards(primary=tenure.NO_PRIMARY)] == orphans
    assert numbers(pod, "--short") == where(lambda own: {3, 4} & set(own))
    assert numbers(pod, "--home", 0) == where(lambda own: 0 in own)
    taken = where(lambda own: set(own) == {0, 3})
    assert numbers(pod, "--primary", 0, "--home", 3, "--short") == taken
    assert [s.number for s in client.list_shards(primary=0, home=3, short=True)] == taken

    for flag in "--primary", "--home":
        refused = shard_cli(pod, "list", flag, 5, check=False)
        assert refused.returncode == 2 and "server 5" in refused.stderr
    with pytest.raises(tenure.Error) as error:
        next(client.list_shards(primary=-2))
    assert error.value.code == grpc.StatusCode.INVALID_ARGUMENT


def test_a_group_that_is_down_is_named_and_the_others_are_listed(make_pod):
    pod = make_pod(servers=8, shards=40_000, **SLOW_TO_SUSPECT)
    pod.decided(1, shards=range(8))
    groups = eventually(lambda: all(g.voting for g in pod.status().groups) and pod.status(), "up")
    memories = {group.id: set(group.memories) for group in groups.groups}
    gone = set(sorted(memories[0])[:3])
    down = {group for group, own in memories.items() if len(own & gone) == 3}
    assert down < set(memories)
    for server in gone:
        pod.memories[server].kill()

    def list_the_rest():
        done = shard_cli(pod, "list", "--json", "--timeout", 3, check=False)
        shards = [json.loads(line)["shard"] for line in done.stdout.splitlines()[:-1]]
        return shards == [n for n in range(40_000) if n % len(memories) not in down] and done

    done = eventually(list_the_rest, "the other groups are listed")
    assert done.returncode == 1 and "the list lacks shards of group" in done.stderr
