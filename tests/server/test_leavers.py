"""`tenure server remove`, when it is aimed at the server that leaves."""

from test_changes import follow_programs
from local_pod import PATIENCE_S, tenure


def test_a_removal_is_seen_to_its_end_though_the_leaver_was_asked(pod):
    tenure("server", "add", "--dir", pod.dir, "--count", 1)
    through = "--server", pod.json["servers"][4]["grpc"]
    done = tenure("server", "remove", 4, "--dir", pod.dir, *through, "--wait", PATIENCE_S)
    assert "Removed server 4" in done.stdout
    follow_programs(pod)
