"""The random number by which a server's process knows one run of its storage."""

import os
import secrets
import threading

_lock = threading.Lock()
_unshared: dict[int, tuple[int, type]] = {}  # By server: its last life, and who has that.
_users: dict[int, set[type]] = {}  # By life: the kinds of user that have it and are open.


def _begin_anew() -> None:
    """Each forked child is a run of its own, and lacks any thread that had the lock."""
    global _lock
    _lock = threading.Lock()
    _unshared.clear()
    _users.clear()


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
        _users.setdefault(life, set()).add(user)
        return life


def follow_life(server: int, user: type, own: int) -> int:
    """For a user that has never been answered: a life that the other kind has taken since, if any.

    That one has ended its predecessor, whose life the pod would now refuse.
    """
    with _lock:
        if _unshared.get(server, (own, user))[1] is user:
            return own
        life = _unshared.pop(server)[0]
        _users.get(own, set()).discard(user)
        _users[life].add(user)
        return life


def drop_life(life: int | None, user: type, *, keep_for: int | None = None) -> None:
    """Its user has been closed, so whatever comes next is of another run.

    But with a server in `keep_for`, the next such user takes it again if the other kind still has
    it. A KeepAlive with a new life would end the program's table.
    """
    with _lock:
        if life is None or user not in _users.get(life, ()):
            return
        for server in [server for server, last in _unshared.items() if last[0] == life]:
            del _unshared[server]
        _users[life].remove(user)
        if not _users[life]:
            del _users[life]
        elif keep_for is not None:
            [other] = _users[life]
            _unshared.setdefault(keep_for, (life, other))
