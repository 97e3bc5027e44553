"""What a run leaves behind: plain data, with no protobuf in it.

Times are seconds on one monotonic clock. A call's `start` is taken before it is sent and its `end`
after it is answered, so a slow client can hide a breach but never invent one.
"""
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

DECIDED, UNDECIDED, UNAVAILABLE, REFUSED = 1, 2, 3, 4  # Outcome
# SetCandidatesResponse.Verdict
SET_DECIDED, SET_DEPOSED, SET_CONFLICT, SET_UNAVAILABLE = 1, 2, 3, 5
SHARD_DECIDED, SHARD_DELETED, SHARD_REFUSED, SHARD_UNAVAILABLE = 1, 3, 4, 5  # ShardResponse.Verdict
NOBODY = -1
HOT, TAGGED, NARROWED, UNTOUCHED = range(4)  # What the soak does to a shard: see Record.kind.
# The loads. The soak notes each fault by its kind and every stall of the machine, and sorts its
# shards into those kinds. The audit notes only who was harmed, and its pod may fail over needlessly.
AUDIT, SOAK = "audit", "soak"


class Answer(NamedTuple):
    outcome: int
    epoch: int
    value: tuple  # Primary and tag.


@dataclass(slots=True)
class Call:
    """`asked` and `rows` have one entry for each of `shards`:

    Read           asked: nothing                            rows: Answer
    Propose        asked: (primary, tag)                     rows: the same
    GetCandidates  asked: nothing                            rows: (version, servers), or None if unavailable
    SetCandidates  asked: (primary, epoch, version, servers) rows: (verdict, version)
    """

    method: str
    server: int | None  # None: the shipped library chose.
    start: float
    shards: tuple
    epoch: int = 0
    flag: bool = False  # `early`, `at_once`, or for a GetCandidates that it is not `partial`.
    asked: tuple = ()
    deadline: float | None = None
    end: float = inf
    rows: list | None = None
    error: str | None = None
    pushback: bool = False  # The pod said that it is overloaded.
    life: int | None = None  # Of the run in which a SetCandidates is made.
    losses: tuple = ()  # For each of `shards`, the `lost_through` that the call repeats, if any.

    @property
    def answers(self):
        return self.rows or []


@dataclass(slots=True)
class ShardCall:
    """One try of CreateShard, DeleteShard or GetShard."""

    method: str
    start: float
    number: int | None
    request: int | None = None
    born: int | None = None
    end: float = inf
    verdict: int | None = None
    shard: int = 0
    present: int | None = None  # The birth of the shard that has the number, by the answer.


@dataclass(slots=True)
class Stream:
    server: int | None  # None: a watch of a shipped library, whichever servers it used.
    start: float
    groups: tuple
    from_epoch: int = 0
    resume_after: dict = field(default_factory=dict)
    primary: int | None = None
    early: bool = False
    life: int | None = None
    news: list = field(default_factory=list)  # (time, is a Failover, group, epoch, {shard: value})
    last: dict = field(default_factory=dict)  # By group, the newest Settled.
    end: float = inf
    ending: str | None = None
    deadline: float | None = None
    watcher: int | None = None  # Streams that share one are those of a single watch, resumed.
    # When it got an empty response. They are noted only at a server in good health.
    keepalives: list = field(default_factory=list)


class GroupStatus(NamedTuple):
    memories: set
    voting: set
    whole: set
    settled_epoch: int


@dataclass(slots=True)
class Status:
    server: int
    time: float
    accessors: list  # How many each memory has.
    groups: list


@dataclass(slots=True)
class Look:
    """One answer of a `Primaries` table."""

    table: str
    time: float
    shard: int
    value: tuple
    epoch: int
    token: int


@dataclass(slots=True)
class Said:
    """On a Serve stream: an event, whose kind is in capitals, or a request."""

    time: float
    kind: str
    shard: int = 0
    token: int = 0
    version: int = 0
    servers: tuple = ()
    within_s: float = 0  # Of a RELEASE.
    homes: tuple = ()


@dataclass(slots=True)
class Served:
    """One run of a daemon on Serve, and each (shard, token) that it gained."""

    server: int
    language: str
    tokens: list = field(default_factory=list)
    talk: list = field(default_factory=list)  # Each Said, in order. The examples have none.
    released: set = field(default_factory=set)  # Those of them that it gave up when asked.


@dataclass(slots=True)
class Trial:
    """One answer to TryPaths. A path is (server, kind)."""

    server: int
    begin: float
    end: float
    broken: set  # By the faults that were in force.
    named: set


@dataclass(slots=True)
class Harm:
    how: str  # kill, pause, cut, slow-disk, drain, stall (of the whole machine), ...; or any
    what: str  # process, memory, daemon or server
    servers: frozenset
    begin: float
    undone: float = inf  # For a kill or a pause, just before the program ran again.
    over: float = inf  # When the pod had recovered from it.


@dataclass(slots=True)
class Skew:
    """A clock may have been wrong: from the fault, until a moment when no process ran."""

    begin: float
    end: float = inf
    ahead_s: float = 0  # How far a majority of the memory hosts' clocks was ahead.


@dataclass(slots=True)
class Sweep:
    """History was asked for, from processes that had just started."""

    begin: float
    end: float = inf
    through: int = 0  # Every instance up to this epoch is owed.
    alone: list = field(
        default_factory=list
    )  # (shard, epoch), each asked for in a call of its own.
    asked: int = 0  # Up to this epoch, each that anyone had been told of is owed too.


@dataclass(slots=True)
class Window:
    """A time for which `servers` and `groups` were known to be in one state."""

    label: str
    begin: float
    groups: frozenset
    servers: frozenset = frozenset()
    end: float = inf


@dataclass(slots=True)
class Listed:
    """The set that an operator gave a shard, from the first try until the command had succeeded."""

    shard: int
    servers: tuple
    begin: float
    end: float = inf


@dataclass(slots=True)
class Drains:
    """Unforced drains of `rivals` were asked for, and those of `passed` had exited with 0 by `time`."""

    time: float
    rivals: frozenset
    passed: frozenset
    candidates: dict  # By shard, as they were read afterwards.


@dataclass(slots=True)
class Demand:
    """Each shard of `seen` had to settle an epoch above `floor`, with a live primary if it had a live candidate."""

    label: str
    begin: float
    floor: dict  # By group.
    alive: frozenset
    seen: dict  # By shard, the last (epoch, primary, candidates) that was read, or None.
    end: float = inf
    is_split: bool = False  # Both paths are cut somewhere, so a leader may rightly take a live candidate for dead.
    chosen: set = field(
        default_factory=set
    )  # Shards whose values a client had decided at once. Those stand, dead or alive.
    excused: frozenset = (
        frozenset()
    )  # Drained, or cut off from memories, so they need gain no shard.
    via: frozenset = (
        frozenset()
    )  # If any, every shard is owed, and their answers take the place of `seen`.
    watchers: frozenset = frozenset()  # These watched their own shards, at home.
    dead_tags: frozenset = frozenset()  # Of values whose primaries have restarted.

    def is_met(self, shard, groups):
        return self.allows(shard, groups, *self.seen[shard] or (0, NOBODY, ()))

    def is_met_by(self, record, shard, answer):
        """For a pod whose candidates are those of its map, or some of them for a narrowed shard."""
        (outcome, epoch, (primary, tag)), candidates = answer, record.candidates[shard]
        if outcome != DECIDED or tag in self.dead_tags or primary not in candidates | {NOBODY}:
            return False
        if primary == NOBODY and shard in record.narrowed:
            return epoch > self.floor[shard % record.groups]
        return self.allows(shard, record.groups, epoch, primary, candidates)

    def allows(self, shard, groups, epoch, primary, candidates):
        orphan = primary == NOBODY and (
            self.is_split or self.alive.intersection(candidates or self.alive) <= self.excused
        )
        return epoch > self.floor[shard % groups] and (
            primary in self.alive or orphan or shard in self.chosen
        )


@dataclass(slots=True)
class Wait:
    """The run waited for something that `rule` promises. `lack` says what never came."""

    rule: str
    label: str
    begin: float
    end: float
    lack: str | None


@dataclass(slots=True)
class Loss:
    """What `tenure recover` said of a group: it gave up the epochs after `known_through`, up to `lost_through`, and `also_lost`."""

    group: int
    begin: float  # When the disks were lost.
    floor: int  # It had settled this epoch two seconds before, and all its memories were whole.
    shown: int  # The preview's `known_through`.
    known_through: int
    lost_through: int
    end: float = inf
    also_lost: tuple = ()  # Earlier epochs that it showed as lost, as pairs of the first and last.
    resumed: float = inf  # When an operator began `tenure resume`.

    def gives_up(self, epoch):
        """To show an epoch as lost is no excuse if every survivor had it."""
        is_shown = any(first <= epoch <= last for first, last in self.also_lost)
        return self.known_through < epoch <= self.lost_through or (is_shown and epoch > self.floor)


@dataclass(slots=True)
class Restore:
    """The calls that a pod answered which was made from a backup."""

    begin: float  # Of the backup.
    calls: list
    after_epoch: int  # What the operator gave.
    first_epoch: int  # The lowest that it gave as a shard's newest.
    doubts: dict | None = None  # By group, the `lost_through` of GetCandidates, if that was asked.


@dataclass
class Record:
    groups: int
    shards: int  # At the start.
    genesis: float
    epoch_s: float
    early_failover: bool = True
    failback: bool = False
    servers: int = 3  # At the start.
    replicas: int = 3
    min_copies: int = 1
    load: str = SOAK
    narrowed: set = field(default_factory=set)  # Shards whose primaries change their sets.
    candidates: dict = field(
        default_factory=dict
    )  # By shard, those of the pod map. Empty: any server.
    calls: list = field(default_factory=list)
    shard_calls: list = field(default_factory=list)
    streams: list = field(default_factory=list)
    looks: list = field(default_factory=list)
    comings: list = field(default_factory=list)  # (start, end, what coming_epoch() gave)
    statuses: list = field(default_factory=list)
    verdicts: set = field(default_factory=set)  # On whom and when, by Status.
    # A leader got these proposals of itself well ahead, and kept its ballot until past their epoch.
    held: list = field(default_factory=list)
    lags: list = field(default_factory=list)  # (begin, end) of the recorder's own delays.
    trials: list = field(default_factory=list)
    harms: list = field(default_factory=list)
    skews: list = field(default_factory=list)
    steady: list = field(
        default_factory=list
    )  # Windows in which `servers` owe answers for `groups`.
    starved: list = field(default_factory=list)  # Windows in which `groups` had no memory majority.
    drained: list = field(default_factory=list)  # Windows in which `servers` were drained.
    handing_over: list = field(default_factory=list)  # Windows of a drain with no other fault.
    drains: list = field(default_factory=list)
    asked_twice: list = field(default_factory=list)  # Windows by whose end daemons are owed sets.
    called_new: dict = field(default_factory=dict)  # When each (shard, version) last had `is_new`.
    restarts: list = field(default_factory=list)  # Windows in which a restart was announced.
    replaced: list = field(
        default_factory=list
    )  # Windows in which `tenure server replace` ran for `servers`.
    unforced: list = field(default_factory=list)  # Those of them that needed no --force.
    removed: list = field(default_factory=list)  # Windows by whose end `servers` were removed.
    lists: list = field(default_factory=list)  # Each Listed, in order.
    tokens: list = field(default_factory=list)  # For each run's table, its (shard, token) pairs.
    served: list = field(default_factory=list)
    renewed: set = field(
        default_factory=set
    )  # (shard, epoch) for each new tenure that a Settled named.
    added: list = field(default_factory=list)  # (time before the change, first new shard, total)
    demands: list = field(default_factory=list)
    waits: list = field(default_factory=list)
    losses: list = field(default_factory=list)
    restores: list = field(default_factory=list)
    unlisted: set = field(
        default_factory=set
    )  # Shards that an act added, and whose candidates it changes outside the record.
    sweeps: list = field(default_factory=list)
    end: float = inf

    def tick(self, epoch):
        return self.genesis + epoch * self.epoch_s

    def ticked(self, time):
        return int((time - self.genesis) / self.epoch_s)

    def epoch_at(self, time):
        return max(1, self.ticked(time))

    def shards_of(self, group):
        """Those that it had at the start."""
        return range(group, self.shards, self.groups)

    def demand_of_all(self, label, begin, end, alive, via, **terms):
        """Notes that every shard is owed an epoch whose tick comes after `begin`."""
        floor = dict.fromkeys(range(self.groups), self.ticked(begin))
        self.demands.append(Demand(label, begin, floor, alive, {}, end, via=via, **terms))
        return self.demands[-1]

    def is_given_up(self, shard, epoch, time=inf):
        """Whether a recovery said so, of disks that were lost before this time."""
        return any(
            loss.group == shard % self.groups and loss.gives_up(epoch) and loss.begin < time
            for loss in self.losses
        )

    def kind(self, shard):
        """HOT: rivals propose all the time. TAGGED: only between faults. NARROWED: its primaries set its candidates."""
        return shard // self.groups % 4 if shard < self.shards else UNTOUCHED
