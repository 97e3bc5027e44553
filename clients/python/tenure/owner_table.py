"""Each shard's current value, out of all that one watch has said: the highest epoch wins."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .values import NO_PRIMARY, Failover, Owner, Settled, Value


class _Entry(NamedTuple):
    value: Value = Value(NO_PRIMARY)
    said: int = 0  # The highest epoch in which it was listed.
    since: int = 0  # 0: it is unknown, or another server's.


_UNKNOWN = _Entry()


@dataclass
class OwnerTable:
    """Of one group. No I/O."""

    primary: int | None = None  # For a watch of that server's shards only.
    settled: int = 0
    next_is_whole: bool = True  # Set it when the watch begins again.
    _listed_whole: int = 0  # Whatever is said of this epoch or an earlier one is no news.
    _entries: dict[int, _Entry] = field(default_factory=dict)

    def apply(self, news: Settled | Failover) -> list[int]:
        """Returns the shards of which a tenure has begun, or that `primary` has lost."""
        return self._settle(news) if isinstance(news, Settled) else self._fail_over(news)

    def owner(self, shard: int) -> Owner | None:
        value, said, since = self._entries.get(shard, _UNKNOWN)
        return Owner(*value, max(said, self.settled), since) if since else None

    def clear(self) -> list[int]:
        """Forgets every tenure, and returns the shards that had one."""
        lost = [shard for shard, entry in self._entries.items() if entry.since]
        self._entries.clear()
        return lost

    def _settle(self, settled: Settled) -> list[int]:
        epoch, changed = settled.epoch, []
        # In epochs that were missed, a shard may have gone to another server and come back.
        # A watch that begins again may have missed a failover of this very epoch.
        after_gap, self.settled = epoch > self.settled + 1 or self.next_is_whole, epoch
        for shard, value in settled.values.items():
            old = self._entries.get(shard, _UNKNOWN)
            if epoch <= old.said:
                continue
            is_anew = after_gap or shard in settled.renewed
            goes_on = old.since and old.value.primary == value.primary and not is_anew
            since = old.since if goes_on else self._since(value, epoch)
            self._entries[shard] = _Entry(value, epoch, since)
            if since != old.since:
                changed.append(shard)
        if self.next_is_whole:
            self.next_is_whole, self._listed_whole = False, epoch
            for shard, entry in self._entries.items():
                if entry.said < epoch and entry.since:
                    self._entries[shard] = entry._replace(since=0)
                    changed.append(shard)
        return changed

    def _fail_over(self, failover: Failover) -> list[int]:
        epoch, changed = failover.epoch, []
        if epoch <= self._listed_whole:
            return []
        for shard, value in failover.values.items():
            new = old = self._entries.get(shard, _UNKNOWN)
            if epoch > old.said:
                new = _Entry(value, epoch, self._since(value, epoch))
            elif 0 < old.since < epoch:
                # It comes late, in the midst of a tenure. It names the same server and still ends it.
                new = old._replace(since=epoch)
            self._entries[shard] = new
            if new.since != old.since:
                changed.append(shard)
        return changed

    def _since(self, value: Value, epoch: int) -> int:
        return epoch if self.primary in (None, value.primary) else 0
