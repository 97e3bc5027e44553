"""A large pod has fewer groups than cells. Here that is one group in two cells."""

from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from test_changes import follow_programs, server


def test_a_cell_without_groups_is_no_fault_and_takes_one_when_servers_go(make_pod):
    pod = make_pod(servers=10, racks=10, replicas=3, groups=1, **SLOW_TO_SUSPECT)

    def is_well():
        return tenure("doctor", "--dir", pod.dir, check=False).returncode == 0

    def memories():
        (group,) = pod.status(via=9).groups
        return set(group.memories)

    eventually(is_well, "doctor finds nothing")
    assert len(pod.status(via=9).servers) == 10
    assert memories() <= {0, 1, 2, 3, 4}

    server(pod, "remove", "0", "1", "2")
    follow_programs(pod)
    eventually(lambda: memories() <= {5, 6, 7, 8, 9}, "the group is in the other cell")
    eventually(is_well, "doctor finds nothing")
