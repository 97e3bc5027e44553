"""What the client takes and gives."""

import enum
from typing import NamedTuple

import grpc

NO_PRIMARY = -1


class Value(NamedTuple):
    """What one instance, a shard in an epoch, decides."""

    primary: int  # NO_PRIMARY: no candidate was alive.
    tag: int = 0


class Outcome(enum.Enum):
    DECIDED = 1  # The value is final.
    UNDECIDED = 2  # Of a read: it was undecided at some moment during the call.
    UNAVAILABLE = 3  # No memory majority was reached in time. A proposal may yet win.
    REFUSED = 4  # Of a proposal: not a candidate, or over 64 ticks away.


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


class Owner(NamedTuple):
    primary: int
    tag: int
    epoch: int  # The fencing token for the data path.


class Error(Exception):
    """A call has no answer. After DEADLINE_EXCEEDED or CANCELLED a proposal may yet win."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        super().__init__(f"{code.name}: {message}")
        self.code = code
