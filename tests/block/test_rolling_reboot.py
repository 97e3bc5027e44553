"""A reboot rolls through a pod under fio, by the very commands of docs/maintenance.md."""

import re
import shlex
from pathlib import Path

from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from rig import Rig
from test_faults import clients

GUIDE = Path(__file__).resolve().parents[2] / "docs/maintenance.md"
HOMES = [[(first + copy) % 6 for copy in range(3)] for first in range(6)]
# Each reboot lasts longer, and each group has a spare memory that could take the server's place.
REPLACE_AFTER_MS = 5000


def recipe():
    """The lines of the loop, and those after it."""
    block = re.search(r"```sh\nfor id in .*?; do\n(.*?)done\n(.*?)```", GUIDE.read_text(), re.S)
    return [
        [shlex.split(line, comments=True) for line in part.splitlines()] for part in block.groups()
    ]


def reboot(rig, id):
    pod, other = rig.pod, (id + 1) % len(HOMES)
    programs = [rig.daemons[id], pod.processes[id], pod.memories[id]]
    for program in programs:
        program.stop()
    in_ram = [*pod.ram_dir().glob(f"*-{id}.witness"), *pod.ram_dir().glob(f"process-{id}.map")]
    assert any(file.suffix == ".witness" for file in in_ram)
    for file in in_ram:
        file.unlink()
    pod.decided(pod.epoch_now() + (REPLACE_AFTER_MS + 1000) // pod.shape.epoch_ms, via=other)
    eventually(lambda: pod.status(other).servers[id].missing_from_sets, "sets have dropped it")
    for program in reversed(programs):
        program.start()


def members_of_logs(pod):
    status = eventually(lambda: (now := pod.status()).map_log.memories and now, "all logs answer")
    return [sorted(log.memories) for log in (*status.groups, status.map_log)]


def test_no_error_no_history_copied_and_everything_back_in_its_place(make_pod, tmp_path):
    pod = make_pod(
        servers=6,
        racks=6,
        keepalive=True,
        durability="disk",
        replace_after_ms=REPLACE_AFTER_MS,
        **SLOW_TO_SUSPECT,
    )
    rig = Rig(pod, tmp_path, HOMES, least_copies=None)

    def follow(lines, id=None):
        for words in lines:
            if words[0] != "tenure":
                reboot(rig, id)
                continue
            command = [
                id if word == "$id" else word for word in words[1:] if word not in ("||", "exit")
            ]
            # A machine that is short of CPU makes copies late, and a drain is then rightly refused.
            eventually(
                lambda: not tenure(*command, "--dir", pod.dir, check=False).returncode, command
            )

    try:
        rig.start()
        rig.mend()
        pod.becomes_whole()
        members = members_of_logs(pod)
        for_each, at_last = recipe()
        with clients(rig):
            for id in pod.servers:
                follow(for_each, id)
                assert members_of_logs(pod) == members
            follow(at_last)

        def is_all_in_place():
            places = [(rig.primary(volume), rig.candidates(volume)) for volume in range(len(HOMES))]
            return places == [(homes[0], homes) for homes in HOMES] or follow(at_last)

        eventually(is_all_in_place, "every volume is back with its first server, and in sync")
        for group, memories in enumerate(members[:-1]):
            assert [
                id for id in pod.servers if (pod.memories[id].dir / f"log-{group}").exists()
            ] == memories
    finally:
        rig.stop()
