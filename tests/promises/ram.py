"""Servers that share this machine but stand for machines of their own need a ram_dir each."""

import functools
import re
import tempfile
from pathlib import Path


@functools.cache
def _top():
    """It is deleted when Python exits."""
    return tempfile.TemporaryDirectory(
        prefix="tenure-test-", dir="/dev/shm", ignore_cleanup_errors=True
    )


def own_ram_dir():
    return Path(tempfile.mkdtemp(dir=_top().name))


def give_own_ram(config):
    """Edits that server.toml. Doing so again is to its daemons as a reboot."""
    config.write_text(re.sub("ram_dir = .*", f'ram_dir = "{own_ram_dir()}"', config.read_text()))
