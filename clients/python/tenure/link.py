"""The choice of one live server."""

import itertools
import random
import threading
import time
from collections.abc import Collection

import grpc

from . import tenure_pb2 as pb
from .servers import ROUND_PAUSE_S, STANDBYS, Servers
from .stay import Stay
from .values import Error

_FIRST_WAVE = 16
_PATROL_EVERY_S = 0.05
# With nothing at stake it pings only for the pod's time, and for news of its servers.
_MOST_BETWEEN_PINGS_S = 0.25
# When no other server answers either, calls are left at a silent one for this long.
_MOST_SILENCE_S = 1.0
# Each move from a silent server doubles the patience, until pings have been prompt for this long.
_CALM_AFTER_S = 1.0
_MOST_LENIENCE = 256
_LEAST_BETWEEN_UNREADY_S = 1.0  # It may be that no server is ready.
_SURVEY_REST_PER_SERVER_S = 0.03
_WAIT_FOR_NEARER_S = 0.5
_REJECTED_PAUSE_S = 0.5


def _near_groups(pod: pb.PingResponse) -> set[int]:
    """A server that is not ready is of use only for the groups that it leads for other cells."""
    return {*pod.rescued_groups, *(pod.near_groups if pod.ready else ())}


class Link:
    """Pings one server, on a thread of its own. If that fails or is silent, pings many at once.

    A silent server is left only when another has answered and it still has not. A ping may also wait
    behind the client's own traffic, and would at any server, so each such move doubles the patience.
    """

    def __init__(self, servers: Servers) -> None:
        self.servers = servers
        self._strained_at = 0.0  # When it last moved, or a ping was late.
        self._left_unready_at = 0.0
        self._unsurveyed: list[str] = []
        self._next_survey_at = 0.0
        self._preferred: str | None = None
        self._failure: Error | None = None
        self._thread = threading.Thread(target=self._run, name="tenure-link", daemon=True)
        self._thread.start()

    def stay(self, timeout: float) -> tuple[Stay, pb.PingResponse]:
        """Waits for a server. Returns it, and what the pod has said of itself."""
        with self.servers.changed:
            self.servers.changed.wait_for(
                lambda: self._final_error() or self._has_server(), timeout
            )
            if error := self._final_error():
                raise Error(error.code, error.message)
            if self.servers.stay is None or self.servers.pod is None or not self._has_server():
                raise Error(grpc.StatusCode.DEADLINE_EXCEEDED, self.servers.trouble().message)
            return self.servers.stay, self.servers.pod

    def spare(self, shard: int | None) -> tuple[str, Stay] | None:
        """The address of another server that has lately answered, and a way to call it.

        If it can, one that is near the shard's group; or, without a shard, near any. A new client
        waits a moment for the servers that it has yet to hear from.
        """
        with self.servers.changed:
            if not (pod := self.servers.pod) or self._failure:
                return None
            groups = range(pod.groups) if shard is None else [shard % pod.groups]
            self.servers.changed.wait_for(
                lambda: self.servers.tried.issuperset(self.servers.addresses)
                or all(self.is_near(group, None) for group in groups)
                or self.nearer(groups),
                0 if shard is None else _WAIT_FOR_NEARER_S,
            )
            address = self.nearer(groups) or self.any_other()
            return (address, self.servers.visit(address)) if address else None

    def any_other(self) -> str | None:
        """One that has lately answered, and if it can, that is ready."""
        with self.servers.changed:
            others = [
                address for address in self.servers.answering if address != self.servers.in_use
            ]
            ready = [address for address in others if self.servers.answering[address].ready]
            return random.choice(ready or others) if others else None

    def is_near(self, group: int, address: str | None) -> bool:
        """Whether that server is near the group. None stands for the present one."""
        with self.servers.changed:
            pod = self.servers.answering.get(address or self.servers.in_use or "")
            return pod is not None and group in _near_groups(pod)

    def nearer(self, groups: Collection[int], than: str | None = None) -> str | None:
        """Another server that is near one of those groups which the present one is not near.

        With `than`, that one counts as the present one. If it knows of none, it soon asks every
        server, so that it may know next time.
        """
        with self.servers.changed:
            present = self.servers.answering.get(than or self.servers.in_use or "")
            wanted = set(groups) - (_near_groups(present) if present else set())
            near = [
                address
                for address, pod in self.servers.answering.items()
                if address != self.servers.in_use and not wanted.isdisjoint(_near_groups(pod))
            ]
            if wanted and not near:
                self._survey()
            return random.choice(near) if near else None

    def forget(self, address: str) -> None:
        """A call has failed there. It is offered again once it has answered a ping."""
        with self.servers.changed:
            if address != self.servers.in_use:
                self.servers.answering.pop(address, None)

    def prefer(self, address: str) -> None:
        """Moves to that server, if it answers."""
        with self.servers.changed:
            self._preferred = address
            if self.servers.stay:
                self.servers.stay.left_alive = self.servers.in_use
                self.servers.stay.end()

    def close(self) -> None:
        self._fail(Error(grpc.StatusCode.CANCELLED, "the client was closed"))
        self._thread.join()

    def _final_error(self) -> Error | None:
        """No one server's refusal is final: it may have missed a change of tokens."""
        return self._failure or (self.servers.rejection if self.servers.all_reject() else None)

    def _survey(self) -> None:
        with self.servers.changed:
            if not self._unsurveyed and time.monotonic() >= self._next_survey_at:
                self._unsurveyed = list(self.servers.addresses)
                rest_s = max(len(self.servers.addresses), STANDBYS) * _SURVEY_REST_PER_SERVER_S
                self._next_survey_at = time.monotonic() + rest_s

    def _has_server(self) -> bool:
        return self.servers.stay is not None and not self.servers.stay.over.is_set()

    def _fail(self, error: Error) -> None:
        with self.servers.changed:
            self._failure = self._failure or error
            if self.servers.stay:
                self.servers.stay.end()
            self.servers.changed.notify_all()

    @property
    def _silence_s(self) -> float:
        return 0.55 * (self.servers.pod.timeout_ms if self.servers.pod else 200) / 1000

    def _run(self) -> None:
        was_silent = False
        while found := self._try_preferred() or self._search(self.servers.in_use):
            if found != self.servers.in_use or not self._has_server():
                self.servers.lenience = (
                    min(self.servers.lenience * 2, _MOST_LENIENCE) if was_silent else 1
                )
                self._strained_at = time.monotonic()
                self.servers.in_use = found
                self._move(self.servers.visit(found))
            was_silent = self._judge(found)
        self._move(None)
        self.servers.close()

    def _try_preferred(self) -> str | None:
        with self.servers.changed:
            address, self._preferred = self._preferred, None
        if address is None:
            return None
        return address if address in self.servers.ask([address], self._silence_s) else None

    def _move(self, stay: Stay | None) -> None:
        with self.servers.changed:
            if self.servers.stay:
                self.servers.stay.end()
            self.servers.stay = stay
            self.servers.changed.notify_all()

    def _judge(self, address: str) -> bool:
        """Returns when the server has failed or is silent, and whether it is the latter."""
        assert self.servers.stay
        patrol_at = 0.0
        turns = itertools.count()
        while not self._failure and self._await_next_ping(self.servers.stay):
            asked_at, usual_s = time.monotonic(), self._silence_s / 2
            # One move is what any fault causes. Only a second shows that the client is too hasty.
            patience_s = usual_s * (self.servers.lenience if self.servers.lenience > 2 else 1)
            if address not in self.servers.ask([address], patience_s, self.servers.stay.over):
                return address in self.servers.pings and not self.servers.stay.over.is_set()
            if time.monotonic() - asked_at > usual_s or self.servers.stay.has_repeats():
                self._strained_at = time.monotonic()
            elif asked_at - self._strained_at > _CALM_AFTER_S:
                self.servers.lenience = 1
            self._leave_if_unready(address)
            if time.monotonic() >= patrol_at:
                # Keeps the standbys connected, so that moving needs no handshake.
                standbys = self.servers.standbys
                self.servers.ping(standbys[next(turns) % len(standbys)])
                self._check_on_another()
                for carrier in set(self.servers.clock.carriers().values()):
                    self.servers.ping(carrier)
                patrol_at = time.monotonic() + _PATROL_EVERY_S
                for _ in self._unsurveyed[:_FIRST_WAVE]:
                    self.servers.ping(self._unsurveyed.pop(), waits_to_connect=True)
        return False

    def _await_next_ping(self, stay: Stay) -> bool:
        """False if the stay is over."""
        stay.over.wait(self._silence_s / 2)
        rest_s = _MOST_BETWEEN_PINGS_S - self._silence_s / 2
        if self.servers.has_only_one():
            stay.over.wait(rest_s)  # There is no other server to go to.
        elif not self._is_exploring():
            stay.await_call(rest_s)
        return not stay.over.is_set()

    def _is_exploring(self) -> bool:
        """Whether it has yet to learn of the pod's servers, to connect to one, or to end a survey."""
        has_greeted = all(address in self.servers.pinged_at for address in self.servers.standbys)
        return self.servers.lacks_list() or not has_greeted or bool(self._unsurveyed)

    def _check_on_another(self) -> None:
        """Servers other than the standbys may have died or been removed since they answered."""
        with self.servers.changed:
            others = self.servers.answering.keys() - {self.servers.in_use, *self.servers.standbys}
        for removed in others.difference(self.servers.addresses):
            self.forget(removed)
        if listed := others.intersection(self.servers.addresses) - self.servers.pings.keys():
            self.servers.ping(min(listed, key=self.servers.pinged_at.__getitem__))

    def _leave_if_unready(self, address: str) -> None:
        """It is probably cut off, and would sit on its calls until its patience ran out."""
        now = time.monotonic()
        with self.servers.changed:
            ready = [other for other, pod in self.servers.answering.items() if pod.ready]
        if address in ready or now - self._left_unready_at < _LEAST_BETWEEN_UNREADY_S:
            return
        if ready:
            self._left_unready_at = now
            self.prefer(random.choice(ready))
        else:
            self._survey()

    def _search(self, former: str | None) -> str | None:
        """The first server to answer, in waves that widen. None if the client is closed."""
        # A server that a caller has given up on gets its turn only after all the others.
        avoided = former if not self._has_server() else None
        give_up_at = time.monotonic() + _MOST_SILENCE_S * self.servers.lenience
        while not self._failure:
            if self.servers.stay and time.monotonic() > give_up_at:
                self.servers.stay.end()
            standbys = self.servers.standbys
            order = random.sample(standbys, len(standbys))
            order.sort(key=lambda address: address not in self.servers.answering)
            order += self.servers.addresses[len(standbys) :]
            order = [address for address in order if address != avoided]
            asked = 0
            while asked < len(order):
                wave = order[asked : max(_FIRST_WAVE, 4 * asked)]
                asked += len(wave)
                for address in self.servers.ask(wave, self._silence_s / 8):
                    if address != avoided:
                        return address
            # gRPC carries on with a new connection only while some call waits for it.
            for address in standbys:
                self.servers.ping(address, waits_to_connect=True)
            for address in self.servers.answers(
                _REJECTED_PAUSE_S if self.servers.rejection else ROUND_PAUSE_S
            ):
                if address != avoided:
                    return address
            avoided = None
        return None
