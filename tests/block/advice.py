"""What an operator makes of the daemons' logs when a volume waits for a blank disk."""

import re

ASKS_FOR_DISKS = "may have had its newest copy is blank"


def advised_reset(log, volume, version):
    """The arguments of the command that the volume's last line gives, and the server that it names.
    None if it gives no command, or the set no longer has the version that it asks for."""
    lines = sorted(line for line in log.splitlines() if f"shard {volume} " in line)
    advice = lines and re.search(
        rf"still has version {version}, `tenure (shards {volume}=(\d+) [^`]*)`", lines[-1]
    )
    return (advice[1].split(), int(advice[2])) if advice else None
