"""The random number by which a server's process knows one run of its storage."""

import os
import secrets
import threading

_lock = threading.Lock()
_unshared: dict[int, tuple[int, type]] = {}  # By server: its last life, and who has that.


def _begin_anew() -> None:
    """Each forked child is a run of its own, and lacks any thread that had the lock."""
    global _lock
    _lock = threading.Lock()
    _unshared.clear()


os.register_at_fork(after_in_child=_begin_anew)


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


def follow_life(server: int, user: type, own: int) -> int:
    """For a user that has never been answered: a life that the other kind has taken since, if any.

    That one has ended its predecessor, whose life the pod would now refuse.
    """
    with _lock:
        if _unshared.get(server, (own, user))[1] is user:
            return own
        return _unshared.pop(server)[0]


def drop_life(life: int | None) -> None:
    """Its user has been closed, so whatever comes next is of another run."""
    with _lock:
        for server in [server for server, last in _unshared.items() if last[0] == life]:
            del _unshared[server]
