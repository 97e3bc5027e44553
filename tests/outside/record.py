"""What clients sent and got back, and what was done to the pod meanwhile. Plain data.

Times are seconds since the pod's genesis. A call's `start` is taken before it is sent and its `end`
after it is answered, so a slow client can hide a violation but never invent one.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

DECIDED, UNDECIDED, UNAVAILABLE, REFUSED = 1, 2, 3, 4
NO_PRIMARY = -1

Value = tuple[int, int]  # Primary and tag.


class Answer(NamedTuple):
    outcome: int
    epoch: int
    value: Value


@dataclass
class Shape:
    servers: int
    shards: int
    groups: int
    replicas: int
    epoch_s: float
    candidates: list[set[int]]  # For each shard.
    narrowed: set[int] = field(default_factory=set)  # These have only some of them at a time.

    def tick(self, epoch: int) -> float:
        return epoch * self.epoch_s

    def shards_of(self, group: int) -> range:
        return range(group, self.shards, self.groups)


@dataclass
class Call:
    """A Propose if it has `values`, else a Read. No two proposals share a tag, and none has 0."""

    server: int
    start: float
    epoch: int
    shards: list[int]
    values: list[Value] | None = None
    at_once: bool = False
    end: float = float("inf")
    code: str = "CANCELLED"
    answers: list[Answer] = field(default_factory=list)
    early: bool = False


@dataclass
class Listing:
    """A shard's candidates, as a GetCandidates gave them, or as a SetCandidates asked for them."""

    shard: int
    start: float
    version: int  # That these servers have, or would have.
    servers: tuple[int, ...]
    tenure: tuple[int, int] | None = None  # Of a SetCandidates: its primary and token.
    known_at: float = float("inf")  # When the pod said that they are so.


class Settled(NamedTuple):
    """Or a Failover, which has the same parts."""

    at: float
    group: int
    epoch: int
    values: dict[int, Value]


@dataclass
class Watch:
    """All that one watcher got, from however many servers it had to resume at."""

    start: float
    from_epoch: int
    groups: list[int]
    primary: int | None = None
    settled: list[Settled] = field(default_factory=list)
    endings: list[tuple[float, str]] = field(default_factory=list)
    early: bool = False
    failovers: list[Settled] = field(default_factory=list)
    # When it got an empty response. Only a watch at a server in good health asks for those.
    keepalives: list[float] = field(default_factory=list)


class GroupStatus(NamedTuple):
    memories: set[int]
    voting: set[int]
    whole: set[int]
    settled_epoch: int


@dataclass
class Status:
    server: int
    at: float
    accessors: list[int]  # How many each memory has.
    groups: list[GroupStatus]


@dataclass
class Outage:
    """Throughout, these groups certainly had no majority of memories that ran and remembered."""

    start: float
    end: float
    groups: set[int]


@dataclass
class Harm:
    """The pod had reason to take these servers for dead, from then until it was healed."""

    start: float
    servers: set[int]
    end: float | None = None


@dataclass
class Demand:
    """Throughout, every group had a majority, and exactly these servers could be primaries."""

    start: float
    end: float
    live: set[int]
    via: set[int]  # Only answers from these servers count.
    adrift: set[int] = field(default_factory=set)  # Cut off from memories, so perhaps not live.
    watchers: set[int] = field(default_factory=set)  # These watched their own shards, at home.
    dead_tags: set[int] = field(default_factory=set)  # Of values whose primaries have restarted.


@dataclass
class Sweep:
    """Every instance up to this epoch was asked for, from processes that had just started."""

    start: float
    end: float
    through: int
    alone: list[tuple[int, int]] = field(default_factory=list)  # Shard and epoch; one to a call.


@dataclass
class Skew:
    """A clock may have been wrong: from the fault, until a moment when no process ran."""

    start: float
    end: float = float("inf")
    ahead_s: float = 0  # How far a majority of the memory hosts' clocks was ahead.


@dataclass
class Recovery:
    at: float
    group: int
    known_through: int
    lost_through: int


@dataclass
class Restore:
    """What a pod answered that was made from a backup, for every instance up to an epoch."""

    backup_start: float
    through: int
    calls: list[Call]
    first_epoch: int  # The lowest that it gave as a shard's newest.


@dataclass
class Record:
    shape: Shape
    calls: list[Call] = field(default_factory=list)
    watches: list[Watch] = field(default_factory=list)
    statuses: list[Status] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    # A leader got these proposals of itself well ahead, and kept its ballot until past their epoch.
    held: list[Call] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    harms: list[Harm] = field(default_factory=list)
    demands: list[Demand] = field(default_factory=list)
    verdicts: set[tuple[int, float]] = field(default_factory=set)  # On whom and when, by Status.
    skews: list[Skew] = field(default_factory=list)
    sweeps: list[Sweep] = field(default_factory=list)
    recoveries: list[Recovery] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    mishaps: list[str] = field(default_factory=list)  # Crashes, and repairs that never ended.
