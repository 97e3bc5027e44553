"""The random number by which a server's process knows one run of its storage."""

import os
import secrets
import threading

_lock = threading.Lock()
_unshared: dict[int, tuple[int, type]] = {}  # By server: its last life, and who has that.
os.register_at_fork(after_in_child=_unshared.clear)  # Each child is a run of its own.


def take_life(server: int, user: type) -> int:
    """The server's last life in this program, if only the other kind of user has it, or a new one.

    An exclusive table and a KeepAlive share one, so that a run which hangs between the two is not
    taken for a new one when it wakes.
    """
    with _lock:
        life, first_user = _unshared.pop(server, (0, user))
        if first_user is user:
            life = secrets.randbits(64)
            _unshared[server] = life, user
        return life


def drop_life(life: int | None) -> None:
    """Its user has been closed, so whatever comes next is of another run."""
    with _lock:
        for server in [server for server, last in _unshared.items() if last[0] == life]:
            del _unshared[server]
