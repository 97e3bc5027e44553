"""What pings have told of the pod's time, carried forward by the monotonic clock."""

import time
from collections.abc import Iterable
from typing import NamedTuple

from . import tenure_pb2 as pb

_LAG_LASTS_S = 2.0


class _Ahead(NamedTuple):
    """How far a group's log was ahead of time, when that was last heard to rise."""

    epoch: int = 0
    told_at: float = 0.0
    ticks_at: float = 0.0
    pace_s: float = 0.0


class _Lag(NamedTuple):
    length_s: float
    lapses_at: float
    tellers_offset_s: float  # From the monotonic clock.


def _time_in(pod: pb.PingResponse) -> float:
    """By which `ahead` and `behind_ms` were measured."""
    return (pod.memories_time_unix_ns or pod.guessed_time_unix_ns) / 1e9


class PodClock:
    def __init__(self) -> None:
        self._offset_s: float | None = None  # From the monotonic clock.
        self._sure_offset_s = float("-inf")  # Likewise, by the last time that was no guess.
        self._time_told_at = float("-inf")
        self._started_at: dict[int, float] = {}  # Of each server's process, by id.
        self._ahead: dict[int, _Ahead] = {}  # By group.
        self._lags: dict[int, _Lag] = {}  # Likewise.
        self._carriers: dict[int, tuple[str, float]] = {}  # Likewise, with when each lapses.

    def note_carrier(self, address: str, groups: Iterable[int]) -> None:
        """They come by way of that server, and so are late only if they are late by its time."""
        self._carriers.update(dict.fromkeys(groups, (address, time.monotonic() + _LAG_LASTS_S)))

    def carriers(self) -> dict[int, str]:
        now = time.monotonic()
        return {group: at for group, (at, end) in self._carriers.copy().items() if now < end}

    def note(
        self, pod: pb.PingResponse, asked_at: float, is_in_use: bool = True, address: str = ""
    ) -> None:
        """Cells may differ on the time, so only that of the server in use is taken."""
        told_at = self._note_time(pod, asked_at, is_in_use)
        time_s = _time_in(pod)
        age_s = time_s - pod.genesis_unix_ns / 1e9
        epoch_s = max(pod.epoch_ms, 1) / 1000
        # With no time that could end an estimate, each ping does.
        ahead = {} if is_in_use and not time_s else self._ahead
        for group, epoch in pod.ahead.items():
            if epoch > ahead.get(group, _Ahead()).epoch:
                lead_s = epoch * epoch_s - age_s
                # It may go on at full pace, since it may be on time by its own cell's clocks.
                ahead[group] = _Ahead(epoch, told_at, told_at + lead_s, epoch_s)
        self._ahead = ahead
        for group, lag_ms in pod.behind_ms.items():
            self._lags[group] = _Lag(lag_ms / 1000, told_at + _LAG_LASTS_S, time_s - told_at)
        if is_in_use or not pod.memories_time_unix_ns or self._offset_s is None:
            return
        # The lead is fixed as of this ping, so that a later leap of all clocks excuses nothing.
        lead_s = self._offset_s - (time_s - told_at)
        for group in (group for group, at in self.carriers().items() if at == address):
            lag_s = lead_s + pod.behind_ms.get(group, 0) / 1000
            self._lags[group] = _Lag(lag_s, told_at + _LAG_LASTS_S, self._offset_s)

    def now(self) -> float | None:
        return None if self._offset_s is None else time.monotonic() + self._offset_s

    def epoch_ahead(self, group: int) -> int:
        # Only a ping can tell that the time has caught up: the next may be in a queue.
        ahead = self._ahead.get(group)
        if not ahead or self._time_told_at >= ahead.ticks_at:
            return 0
        return ahead.epoch + int((time.monotonic() - ahead.told_at) / ahead.pace_s)

    def lag_of(self, group: int) -> float:
        lag = self._lags.get(group)
        if not lag or time.monotonic() >= lag.lapses_at:
            return 0.0
        # It was measured by its teller's time, and counts only as far as ours is late too.
        lead_s = max(lag.tellers_offset_s - (self._offset_s or 0.0), 0.0)
        return max(lag.length_s - lead_s, 0.0)

    def _note_time(self, pod: pb.PingResponse, asked_at: float, is_in_use: bool) -> float:
        """Returns when the server read the time, which was at some moment since it was asked.

        A reply may have waited in the same queue as the epochs, and must not hide their age. So the
        estimate begins with the earliest such moment, and moves only as far as a reply proves it wrong.
        It goes by the server's uptime, since a leap of the pod's time would pass for a reply that had
        waited less.
        """
        time_s = _time_in(pod)
        uptime_s = pod.uptime_ns / 1e9
        if not uptime_s:
            return time.monotonic()
        is_first = pod.server not in self._started_at
        expected_at = self._started_at.setdefault(pod.server, asked_at - uptime_s) + uptime_s
        # A server's first ping may have waited long for its connection.
        if is_first and self._offset_s is not None:
            return asked_at
        told_at = min(max(expected_at, asked_at), time.monotonic())
        self._started_at[pod.server] = told_at - uptime_s
        if time_s and (is_in_use or self._offset_s is None):
            if pod.memories_time_unix_ns:
                self._sure_offset_s = time_s - told_at
            # A guess that set the time back could make an old table pass for current.
            self._offset_s, self._time_told_at = max(time_s - told_at, self._sure_offset_s), told_at
        return told_at
