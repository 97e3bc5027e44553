"""A table in a pod that is cut, on real daemons."""

import contextlib

import tenure
from local_pod import eventually


def test_a_table_in_a_cell_that_is_ahead_answers_for_groups_that_come_by_a_detour(make_pod):
    def owner():
        with contextlib.suppress(tenure.Stalled):
            return table.owner(0)

    pod = make_pod(servers=24, racks=8, shards=48, epoch_ms=200, timeout_ms=1000)
    ahead = [server.id for server in pod.status().servers if server.cell == 2]
    pick = "--pick=ids:" + ",".join(map(str, ahead))
    pod.cli("fault", "skew", "--what=memory", pick, "--by-ms=20000")
    address = pod.json["servers"][ahead[-1]]["grpc"]
    with tenure.Client([address], token=pod.json["token"]) as client, tenure.Primaries(
        client
    ) as table:
        eventually(owner, "the table fills")
        pod.cli("fault", "cut", "--what=server", pick)
        # By then its own server has forgotten how late the other cells seem.
        table.wait_for(pod.epoch_now() + 40, 120)
        eventually(owner, "the table answers for a group of another cell")
