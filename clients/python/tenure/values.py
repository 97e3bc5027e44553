"""What the client takes and gives."""

import enum
from typing import NamedTuple

import grpc

NO_PRIMARY = -1


class Value(NamedTuple):
    """What one instance, a shard in an epoch, decides."""

    primary: int  # NO_PRIMARY: no candidate was alive.
    tag: int = 0


# In a watch's news, the value of a number that no shard has. Only `is` tells it from that of a
# shard without a primary.
VACANT = Value(NO_PRIMARY)


class Outcome(enum.Enum):
    DECIDED = 1  # The value is final.
    UNDECIDED = 2  # Of a read: it was undecided at some moment during the call.
    UNAVAILABLE = 3  # No memory majority was reached in time. A proposal may yet win.
    REFUSED = 4  # Of a proposal: its server is not a candidate.


class Answer(NamedTuple):
    shard: int
    epoch: int
    outcome: Outcome
    value: Value | None  # Only if DECIDED.


class Settled(NamedTuple):
    """One group's epoch: all its shards the first time, and then at least those that changed."""

    group: int
    epoch: int
    values: dict[int, Value]
    renewed: frozenset[int] = frozenset()  # Those that stay with their primary, in a new tenure.
    skipped: int = 0  # With `skip_unchanged`: it also stands for so many epochs before it.


class Failover(NamedTuple):
    """These shards have new primaries, ahead of the epoch's tick.

    It may repeat, and may come before or after any Settled of its group: for each shard the highest
    epoch wins. Primaries keeps to that rule for you.
    """

    group: int
    epoch: int
    values: dict[int, Value]


class Owner(NamedTuple):
    primary: int
    tag: int
    epoch: int  # The newest in which the shard is known to have this value.
    # The epoch in which this tenure began, or in which the table did. It changes with each tenure,
    # even of the same server. Other programs see the same number, so it must not serve as a token.
    since: int
    # The primary's fencing token, which no other run has. When it changes the primary must drop
    # what it has cached. It is None in an onlooker's table, which gives none.
    token: int | None = None


class Candidates(NamedTuple):
    """The servers that may be one shard's primary."""

    servers: list[int]  # In order of preference. Empty: any server.
    version: int  # How often set_candidates has changed them.
    # Not 0: changes up to this epoch may be lost. Unless a later primary has, compare every copy.
    lost_through: int = 0


class NewCandidates(NamedTuple):
    servers: list[int]  # From 1 to 16. A failover takes the first that is eligible.
    token: int  # The primary's, as in Owner.
    version: int  # Of the candidates that these replace.
    # As in Candidates, once every copy has been compared. A set that is in doubt needs it.
    lost_through: int = 0


class Verdict(enum.Enum):
    DECIDED = 1  # No value decided from now on gives the shard to a server that is not among them.
    DEPOSED = 2  # That tenure or run is over. An earlier try may have been decided while it lasted.
    CONFLICT = 3  # The version is another, perhaps through a request that was never answered.
    # A value decided at once for a coming epoch names a server that is left out, or the set is in
    # doubt and the request lacks its lost_through.
    REFUSED = 4
    UNAVAILABLE = 5  # It may yet be decided.


class SetAnswer(NamedTuple):
    verdict: Verdict
    version: int  # Of the shard's candidates now, unless it is UNAVAILABLE.


class Shard(NamedTuple):
    number: int
    # Its first epoch, which tells it from every other shard that has had the number. 0 unless
    # create_shard made it.
    born: int
    primary: int  # In force now, or NO_PRIMARY.
    tag: int
    token: int  # Of that tenure. A primary acts only under the tokens of its own stream.
    candidates: Candidates
    is_new: bool  # No primary has changed those candidates since they were made or reset.
    homes: list[int]  # Where its copies belong, in order of preference.


class ListedShard(NamedTuple):
    """Its fields are as in Shard and Candidates."""

    number: int
    born: int
    primary: int
    tag: int
    token: int
    servers: list[int]  # Its set.
    version: int
    homes: list[int]
    is_short: bool  # Its set has fewer live members than it has homes.
    in_doubt: bool


class Error(Exception):
    """A call has no answer. After DEADLINE_EXCEEDED or CANCELLED a proposal may yet win."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        super().__init__(f"{code.name}: {message}")
        self.code = code
        self.message = message


class OutcomeUnknown(Error):
    """A shard may yet be created. Call create_shard again with this `request_id`."""

    def __init__(self, code: grpc.StatusCode, message: str, request_id: int) -> None:
        super().__init__(code, f"{message} (request_id {request_id})")
        self.request_id = request_id


class Stalled(Error):
    """Epochs have stopped coming, so what the caller has is not current. They may come again."""
