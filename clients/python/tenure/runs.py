"""The runs that this program has begun, so that its changes of sets can name them."""

import os
from typing import NamedTuple


class Run(NamedTuple):
    """Only its server's own process knows a run, so the run's calls go there."""

    life: int
    address: str


# The newest, by pod id and server. A forked child is a run of its own, and inherits none.
runs_of_program: dict[tuple[str, int], Run] = {}
os.register_at_fork(after_in_child=runs_of_program.clear)
