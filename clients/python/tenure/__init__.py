"""A client for Tenure, which agrees on one primary for every shard in every epoch."""

from .client import Client
from .keep_alive import KeepAlive
from .primaries import Primaries
from .replica import Replica, Store
from .serving import Serving
from .tenure_pb2 import ChangeRequest, ChangeResponse, ServeEvent
from .values import (
    NO_PRIMARY,
    Answer,
    Candidates,
    Error,
    Failover,
    ListedShard,
    NewCandidates,
    Outcome,
    OutcomeUnknown,
    Owner,
    SetAnswer,
    Settled,
    Shard,
    Stalled,
    Value,
    Verdict,
)
from .watch import Watch

__all__ = [
    "NO_PRIMARY",
    "Answer",
    "Candidates",
    "ChangeRequest",
    "ChangeResponse",
    "Client",
    "Error",
    "Failover",
    "KeepAlive",
    "ListedShard",
    "NewCandidates",
    "Outcome",
    "OutcomeUnknown",
    "Owner",
    "Primaries",
    "Replica",
    "ServeEvent",
    "Serving",
    "SetAnswer",
    "Settled",
    "Shard",
    "Stalled",
    "Store",
    "Value",
    "Verdict",
    "Watch",
]
