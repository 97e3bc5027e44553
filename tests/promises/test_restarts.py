"""A whole pod stops, one way or another, and resumes by itself."""

import pytest
from traffic import traffic

DURABILITIES = pytest.mark.parametrize("durability", ["memory", "disk"])


def carries_on(pod):
    pod.read_back()
    pod.move(pod.shards, primary=1)
    pod.becomes_whole()


@DURABILITIES
def test_down_and_up(make_pod, durability):
    pod = make_pod(servers=10, durability=durability)
    pod.decided(1)
    for _ in range(2):
        pod.move(pod.shards, primary=4, at_once=True)
        pod.down()
        pod.up()
        carries_on(pod)


@DURABILITIES
def test_sigkill_of_everything(make_pod, durability):
    pod = make_pod(servers=10, durability=durability)
    with traffic(pod):
        for _ in range(2):
            pod.move(pod.shards[50:], primary=4)
            for program in pod.programs():
                program.pause()
            for program in pod.programs():
                program.kill()
            for program in pod.programs():
                program.start()
    carries_on(pod)


def test_down_stops_programs_that_someone_else_restarted_or_paused(pod):
    pod.processes[1].restart_empty()
    pod.memories[2].restart_empty()
    pod.becomes_whole(via=1)
    pod.processes[3].pause()
    pod.down()
