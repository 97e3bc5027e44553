"""Whether a history of one key is linearizable, if no two writes have the same value.

A write and the reads of its value must take effect in a row. If one of them ends before another
begins, the key must hold that value for all the time in between. Otherwise they can all take effect
at one moment, at which no other value must be held.
"""

import math
from collections import defaultdict
from typing import NamedTuple


class Call(NamedTuple):
    is_write: bool
    value: object  # A read of None has found no value.
    began: float
    ended: float = math.inf  # Of a write that was never answered.


def violation(calls):
    """Returns None, or else what is wrong."""
    writes = {call.value: call for call in calls if call.is_write}
    assert len(writes) == sum(call.is_write for call in calls) and None not in writes
    writes[None] = Call(True, None, -math.inf, -math.inf)
    calls_of = defaultdict(list, {value: [write] for value, write in writes.items()})
    for read in (call for call in calls if not call.is_write):
        if read.value not in writes or read.ended < writes[read.value].began:
            return f"{read} has a value that nobody had written"
        calls_of[read.value].append(read)

    held, fleeting = [], []
    for value, same in calls_of.items():
        first_end, last_start = min(c.ended for c in same), max(c.began for c in same)
        (held if first_end < last_start else fleeting).append((first_end, last_start, value))
    held.sort(key=lambda span: span[:2])
    for (_, until, value), (since, _, other) in zip(held, held[1:]):
        if since < until:
            return f"the key had both {value} and {other} at {since}"
    for latest, earliest, value in fleeting:
        for since, until, other in held:
            if since < earliest and latest < until:
                return f"the key had {other} from {since} to {until}, but {value} in between"
    return None
