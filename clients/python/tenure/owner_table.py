"""Each shard's current value, out of all that one watch has said: the highest epoch wins."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import filterfalse

from .values import VACANT, Failover, Owner, Settled, Value


@dataclass
class OwnerTable:
    """Of one group. No I/O.

    A failover may move every shard, and a line of Python for each would take seconds. So it is kept
    as it came, in front of the settled values, and merged into them whole once its epoch settles.
    """

    primary: int | None = None  # For a watch of that server's shards only.
    settled: int = 0
    next_is_whole: bool = True  # Set it when the watch begins again.
    _values: dict[int, Value] = field(default_factory=dict)
    _since: dict[int, int] = field(default_factory=dict)
    _failovers: dict[int, dict[int, Value]] = field(default_factory=dict)  # By unsettled epoch.

    def apply(self, news: Settled | Failover) -> list[int]:
        """Returns the shards of which a tenure has begun, or that `primary` has lost."""
        return self._settle(news) if isinstance(news, Settled) else self._fail_over(news)

    def owner(self, shard: int) -> Owner | None:
        value, since = self._values.get(shard), self._since.get(shard, 0)
        for epoch, moves in self._failovers.items():
            if epoch > since and shard in moves:
                value, since = moves[shard], epoch
        if value is None or value is VACANT or self.primary not in (None, value.primary):
            return None
        return Owner(*value, max(since, self.settled), since)

    def clear(self) -> list[int]:
        """Forgets every tenure, and returns the shards that had one."""
        lost = sorted(filter(self.owner, set(self._values).union(*self._failovers.values())))
        self._values, self._since, self._failovers = {}, {}, {}
        return lost

    def _settle(self, settled: Settled) -> list[int]:
        epoch = settled.epoch
        moved = self._failovers.get(epoch, {})
        for due in sorted(due for due in self._failovers if due <= epoch):
            moves = self._failovers.pop(due)
            self._values.update(moves)
            self._since.update(dict.fromkeys(moves, due))
        # In epochs that were missed, a shard may have gone to another server and come back.
        after_gap, self.settled = epoch > self.settled + 1, epoch
        if self.next_is_whole:
            self.next_is_whole = False
            return self._without_failover_from(epoch, self._replace(moved | settled.values))

        changed = []
        for shard in filterfalse(moved.__contains__, settled.values):
            value, old = settled.values[shard], self._values.get(shard)
            self._values[shard] = value
            is_same = (
                old is not None
                and old.primary == value.primary
                and (old is VACANT) == (value is VACANT)
            )
            if not is_same or after_gap or shard in settled.renewed:
                self._since[shard] = epoch
                if self.primary in (None, value.primary, old.primary if old else None):
                    changed.append(shard)
        return self._without_failover_from(epoch, changed)

    def _replace(self, values: dict[int, Value]) -> list[int]:
        """A watch that begins again may have missed a failover, so every tenure begins anew."""
        held, since = self._held(values), self._since
        lost = sorted(set(self._held(self._values)).difference(held))
        self._values, self._since = values, dict.fromkeys(values, self.settled)
        return [shard for shard in held if since.get(shard) != self.settled] + lost

    def _fail_over(self, failover: Failover) -> list[int]:
        epoch, moves = failover.epoch, failover.values
        if epoch <= self.settled:
            # It comes late, in the midst of a tenure. It names the same server and still ends it.
            ended = [shard for shard in moves if self._since.get(shard, epoch) < epoch]
            self._since.update(dict.fromkeys(ended, epoch))
            return self._without_failover_from(epoch, filter(self.owner, ended))
        news = self._without_failover_from(epoch, moves)
        if self.primary is not None:
            news = [one for one in news if moves[one].primary == self.primary or self.owner(one)]
        self._failovers.setdefault(epoch, {}).update(moves)
        return news

    def _held(self, values: dict[int, Value]) -> list[int]:
        return [
            shard
            for shard, value in values.items()
            if value is not VACANT and self.primary in (None, value.primary)
        ]

    def _without_failover_from(self, first: int, shards: Iterable[int]) -> list[int]:
        for epoch, moves in self._failovers.items():
            if epoch >= first:
                shards = filterfalse(moves.__contains__, shards)
        return list(shards)
