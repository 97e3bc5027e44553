"""What an operator makes of the daemons' logs when a volume waits for a blank disk."""

import re
import struct

ASKS_FOR_DISKS = "may have had its newest copy is blank"


def stamp_in(file):
    """In the order in which stamps are compared."""
    if not file.exists():
        return 0, 0, 0, 0
    with file.open("rb") as opened:
        token, writes, version, write_token = struct.unpack(
            "QQQ32xQ", opened.read(64).ljust(64, b"\0")
        )
    return token, version, write_token, writes


def advised_copy(log, volume, folders, if_none=None):
    """The server that the volume's last line names for a reset, or None if there is no such advice.

    That line names the newest copy "so far". An operator waits until every daemon has answered, and
    here that is when no folder has a newer file."""
    lines = sorted(line for line in log.splitlines() if f"shard {volume} " in line)
    if not lines or ASKS_FOR_DISKS not in lines[-1]:
        return None
    named = re.search(r"Server (\d+) has the newest", lines[-1])
    server = int(named[1]) if named else if_none
    stamps = [stamp_in(folder / f"volume-{volume}") for folder in folders]
    return server if server is not None and stamps[server] == max(stamps) else None
