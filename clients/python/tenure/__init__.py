"""A client for Tenure, which agrees on one primary for every shard in every epoch."""

from .client import Client
from .primaries import Primaries
from .values import NO_PRIMARY, Answer, Error, Outcome, Owner, Settled, Value
from .watch import Watch

__all__ = [
    "NO_PRIMARY",
    "Answer",
    "Client",
    "Error",
    "Outcome",
    "Owner",
    "Primaries",
    "Settled",
    "Value",
    "Watch",
]
