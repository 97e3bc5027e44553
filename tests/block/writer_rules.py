"""Checks a record of one volume's clients against the promises of examples/block-device/writing.md.

Every write and read is of the same block, and no two writes have the same number. It knows nothing
of writer numbers, and goes only by what clients sent and were told, and when.
"""

from dataclasses import dataclass, field
from itertools import combinations
from math import inf


@dataclass(eq=False)
class Call:
    sent: float
    answered: float = inf  # It stays so if no success was reported.


@dataclass(eq=False)
class Preempt(Call):
    name: str | None = None


@dataclass(eq=False)
class Opening(Call):
    preempt: Preempt | None = None  # The one whose name it showed.


@dataclass(eq=False)
class Write(Call):
    connection: Opening = None
    number: int = 0
    refused: float = inf  # When it got an I/O error. It may have been done all the same.


@dataclass(eq=False)
class Read(Call):
    number: int = 0


@dataclass
class Record:
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    preempts: list[Preempt] = field(default_factory=list)


def replaces_key(preempt, connection):
    """Whether that preempt certainly came after the one whose name the connection showed."""
    return connection.preempt is None or connection.preempt.answered < preempt.sent


def violations(record):
    # Clients may still be adding to it. Each read's write was noted before that read was.
    reads = list(record.reads)
    record = Record(list(record.writes), reads, list(record.preempts))
    by_number = {write.number: write for write in record.writes}
    landed_by = {write: write.answered for write in record.writes}
    for read in record.reads:
        write = by_number.get(read.number)
        if read.number and (not write or write.sent > read.answered):
            return [f"nobody had written {read}"]
        if write:
            landed_by[write] = min(landed_by[write], read.answered)
    landed = {write: by for write, by in landed_by.items() if by < inf}
    return [
        *rivals_that_both_landed(landed),
        *stale_reads(record, by_number, landed),
        *writes_after_a_preempt(record, by_number, landed),
        *needless_errors(record, landed),
    ]


def rivals_that_both_landed(landed):
    """A write lands only if no other connection's has since its own opened. So of two that landed,
    one was sent before the other's connection opened."""
    for a, b in combinations(landed, 2):
        overlap = a.sent > b.connection.answered and b.sent > a.connection.answered
        if overlap and a.connection is not b.connection:
            yield f"both {a} and {b} landed"


def stale_reads(record, by_number, landed):
    """A read gives no write that was followed by one which landed before the read began."""

    def follows(later, write):
        if write is None or later.sent > landed[write]:
            return True
        if later.connection is write.connection:
            return later.sent > write.sent
        return later.sent > write.connection.answered

    for read in record.reads:
        write = by_number.get(read.number)
        later = next((w for w, by in landed.items() if by < read.sent and follows(w, write)), None)
        if later:
            yield f"{read} came after {later}"


def writes_after_a_preempt(record, by_number, landed):
    """Once a preempt has returned, no write lands without its name or a later one's."""
    for preempt in record.preempts:
        for write in landed:
            if write.sent > preempt.answered and replaces_key(preempt, write.connection):
                yield f"{write} landed after {preempt}"
        reads = [read for read in record.reads if read.sent > preempt.answered]
        first = min(reads, key=lambda read: read.answered, default=None)
        for read in reads:
            has_changed = read.sent > first.answered and read.number != first.number
            write = by_number.get(read.number)
            if has_changed and write and replaces_key(preempt, write.connection):
                yield f"{read} shows a write that landed after {preempt}"


def needless_errors(record, landed):
    """A write fails only if another connection may have written since its own began to open, or
    another preempt may have come after that of its name."""

    def last_chance(write):
        """If it had no answer, it may land until one that was sent after its opening does."""
        if (answer := min(write.answered, write.refused)) < inf:
            return answer
        own = write.connection
        later = (w for w in landed if w.connection is not own and w.sent > own.answered)
        return min((landed[w] for w in later), default=inf)

    until = {write: last_chance(write) for write in record.writes}
    for write in (write for write in record.writes if write.refused < inf):
        own = write.connection
        rivals = [w for w in record.writes if w.connection is not own and w.sent < write.refused]
        preempts = [p for p in record.preempts if p is not own.preempt and p.sent < write.refused]
        has_rival = any(until[rival] > own.sent for rival in rivals)
        is_preempted = any(not own.preempt or p.answered > own.preempt.sent for p in preempts)
        if not has_rival and not is_preempted:
            yield f"{write} failed for no reason"
