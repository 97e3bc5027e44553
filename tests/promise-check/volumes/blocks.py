"""An NBD client that writes numbered blocks, and the rules for what it reads back."""

import asyncio
import struct
import time
from bisect import bisect_left
from collections import defaultdict
from contextlib import suppress
from itertools import accumulate
from math import inf
from pathlib import Path
from typing import NamedTuple

BLOCK = 4096
TORN = -1  # In place of the number of a block that no write explains.
_READ, _WRITE = 0, 1


class Access(NamedTuple):
    """Of one block. A volume's writes are numbered from 1, and are made one after another."""

    volume: int
    block: int
    is_write: bool
    number: int
    sent: float
    answered: float  # inf: its gateway died first.


class Refused(RuntimeError):
    """An I/O error."""


def _filled(block: int, number: int) -> bytes:
    return struct.pack("II", block * bool(number), number) * (BLOCK // 8)


class Disk:
    """One connection. It raises ConnectionError or EOFError if the gateway dies."""

    def __init__(self, volume: int, record: list[Access]):
        self._volume, self._record, self._writer = volume, record, None

    def __del__(self) -> None:
        if self._writer:
            with suppress(RuntimeError):  # The loop has ended.
                self._writer.close()

    async def open(self, socket: Path) -> None:
        self._reader, self._writer = await asyncio.open_unix_connection(socket)
        await self._reader.readexactly(18)
        name = str(self._volume).encode()
        self._writer.write(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        await self._reader.readexactly(10)

    async def write(self, blocks: range, number: int) -> None:
        sent, answered = time.monotonic(), inf
        try:
            await self._ask(_WRITE, blocks, b"".join(_filled(block, number) for block in blocks))
            answered = time.monotonic()
        finally:
            self._record += [Access(self._volume, b, True, number, sent, answered) for b in blocks]

    async def read(self, blocks: range) -> None:
        sent = time.monotonic()
        await self._ask(_READ, blocks)
        data = await self._reader.readexactly(len(blocks) * BLOCK)
        answered = time.monotonic()
        for at, block in zip(range(0, len(data), BLOCK), blocks):
            _, number = struct.unpack_from("II", data, at)
            number = number if data[at : at + BLOCK] == _filled(block, number) else TORN
            self._record.append(Access(self._volume, block, False, number, sent, answered))

    async def _ask(self, command: int, blocks: range, data: bytes = b"") -> None:
        extent = blocks.start * BLOCK, len(blocks) * BLOCK
        self._writer.write(struct.pack(">IHHQQI", 0x25609513, 0, command, 0, *extent) + data)
        _, error, _ = struct.unpack(">IIQ", await self._reader.readexactly(16))
        if error:
            raise Refused(f"volume {self._volume} gave the I/O error {error}")


def violations(record: list[Access]) -> list[str]:
    """A read gives a write that had been sent, and none older than anybody had been told of."""
    by_block, found = defaultdict(list), []
    for access in sorted(record, key=lambda access: access.answered):
        by_block[access.volume, access.block].append(access)
    for accesses in by_block.values():
        sent = {0: -inf} | {a.number: a.sent for a in accesses if a.is_write}
        times = [-inf] + [a.answered for a in accesses]
        newest = list(accumulate((a.number for a in accesses), max, initial=0))
        for read in (a for a in accesses if not a.is_write):
            told = newest[bisect_left(times, read.sent) - 1]
            if sent.get(read.number, inf) > read.answered:
                found.append(f"nobody had written {read}")
            elif read.number < told:
                found.append(f"{read} came after write {told}")
    return found
