"""Failovers on real pods, as both libraries and the commands see them. No tick falls in a test."""

import json
import subprocess
from collections import defaultdict

import pytest
import tenure
from local_pod import LONG_EPOCHS, TENURE, eventually
from tenure import Owner, Value

SHARD = 3


@pytest.fixture
def pod(make_pod):
    return make_pod(candidates=2, **LONG_EPOCHS)


def read_by_command(pod, *flags):
    [answer] = json.loads(pod.cli("read", SHARD, "--json", *flags).stdout)
    return answer["epoch"], answer["primary"]


def test_a_shard_that_goes_away_and_comes_back_has_a_new_token(pod, client, tmp_path):
    [first] = client.read([SHARD])
    epoch, p = first.epoch, first.value.primary
    [q] = set(client.candidates([SHARD])[0]) - {p}
    told = defaultdict(list)
    out = tmp_path / "watch"
    command = [TENURE, "watch", "--dir", pod.dir, str(SHARD), "--early", f"--primary={p}"]

    def printed():
        return {tuple(line.split()) for line in out.read_text().splitlines()[1:]}

    own = tenure.Primaries(
        client, primary=p, on_tenure=lambda shard, to: told[shard].append(to), exclusive=False
    )
    at_ticks = tenure.Primaries(client, early=False)
    with own, at_ticks, out.open("w") as file, subprocess.Popen(command, stdout=file) as watch:
        try:
            eventually(lambda: told[SHARD] and printed(), "the watches have begun")
            at_ticks.wait_for(epoch)
            pod.processes[p].pause()
            eventually(lambda: len(told[SHARD]) == 2 == len(printed()), "it has gone away")
            pod.processes[p].resume()
            pod.processes[q].pause()
            eventually(lambda: len(told[SHARD]) == 3 == len(printed()), "it has come back")
        finally:
            watch.kill()
        assert told[SHARD] == [Owner(p, 0, epoch, epoch), None, Owner(p, 0, epoch + 2, epoch + 2)]
        assert at_ticks.owner(SHARD) == told[SHARD][0]

    assert printed() == {
        (f"{epoch}", f"{SHARD}", f"{p}", "0"),
        (f"{epoch + 1}", f"{SHARD}", f"{q}", "0", "failover"),
        (f"{epoch + 2}", f"{SHARD}", f"{p}", "0", "failover"),
    }
    assert read_by_command(pod) == (epoch, p)
    assert read_by_command(pod, "--early") == (epoch + 2, p)
    with tenure.Primaries(client, primary=p, exclusive=False) as late:
        eventually(lambda: late.owner(SHARD) == told[SHARD][-1], "a new table has it too")


def test_a_value_that_is_decided_is_not_in_force_until_a_failover_says_so(pod, client):
    [first] = client.read([SHARD])
    epoch, p = first.epoch, first.value.primary
    [q] = set(client.candidates([SHARD])[0]) - {p}
    [decided] = client.propose(epoch + 1, {SHARD: Value(q, tag=42)}, at_once=True)
    assert decided.value == Value(q, 42)
    assert read_by_command(pod, "--early") == (epoch, p)

    with tenure.Primaries(client) as table:
        # News of the same group that is later than the decision shows that the table has not lagged.
        group = client.read(pod.shards[SHARD :: len(pod.groups)])
        other = next(answer for answer in group if answer.value.primary not in (p, q))
        table.wait_for(epoch)
        pod.processes[other.value.primary].kill()
        eventually(lambda: table.owner(other.shard).epoch > epoch, "another shard fails over")
        assert table.owner(SHARD) == Owner(p, 0, epoch, epoch)

        pod.processes[p].kill()
        eventually(lambda: table.owner(SHARD).primary != p, "it fails over")
        assert table.owner(SHARD) == Owner(q, 42, epoch + 1, epoch + 1)


@pytest.mark.parametrize("harm", ["pause", "kill"])
def test_a_table_hears_of_failovers_from_the_last_process(make_pod, harm):
    pod = make_pod(**LONG_EPOCHS)
    with tenure.Client.for_dir(pod.dir) as client, tenure.Primaries(client) as table:
        table.wait_for()
        last = (client.ping().server + 1) % len(pod.servers)
        victims = [pod.processes[server] for server in pod.servers if server != last]
        # They fall silent together. Deaths in turn could move a shard three times, and it would
        # rightly wait for the tick after two.
        for victim in victims:
            victim.pause()
        if harm == "kill":
            for victim in victims:
                victim.kill()
        eventually(lambda: all(table.owner(s).primary == last for s in pod.shards), "it has all")
        assert {answer.value.primary for answer in client.read(pod.shards)} == set(pod.servers)
