"""What the programs of a run share: calls over Unix sockets, and files of notes. Each has one JSON value on a line."""
import asyncio
import itertools
import json
import os
import zlib
from time import monotonic as now

LONGEST_LINE = 1 << 26


def digest(writes):
    return zlib.crc32(repr(writes).encode())


def noter(path):
    """Each note is one write, so it outlives a kill."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    return lambda kind, **fields: os.write(
        file, json.dumps(dict(kind=kind, time=now(), **fields)).encode() + b"\n"
    )


def notes_in(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


async def listen(path, answer):
    """`answer` gives a reply, or a coroutine that does."""
    tasks = set()

    async def converse(reader, writer):
        def send(number, reply):
            if not writer.is_closing():
                writer.write(json.dumps([number, reply]).encode() + b"\n")

        async def send_later(number, reply):
            send(number, await reply)

        try:
            while (line := await reader.readline()).endswith(b"\n"):
                number, request = json.loads(line)
                if asyncio.iscoroutine(reply := answer(**request)):
                    tasks.add(task := asyncio.create_task(send_later(number, reply)))
                    task.add_done_callback(tasks.discard)
                else:
                    send(number, reply)
        except OSError:
            pass
        writer.close()

    path.unlink(missing_ok=True)
    return await asyncio.start_unix_server(converse, path, limit=LONGEST_LINE)


class Peers:
    def __init__(self, work):
        self.work, self.links, self.numbers, self.lock = work, {}, itertools.count(), asyncio.Lock()

    async def call(self, server, seconds=0.5, **request):
        """None if there was no answer in time. The request may take effect all the same."""
        try:
            async with self.lock:
                if server not in self.links:
                    reader, writer = await asyncio.open_unix_connection(
                        self.work / f"{server}.sock", limit=LONGEST_LINE
                    )
                    waiting = {}
                    reading = asyncio.create_task(self.read(server, reader, waiting))
                    self.links[server] = writer, waiting, reading
            writer, waiting, _ = self.links[server]
            number = next(self.numbers)
            waiting[number] = asyncio.get_running_loop().create_future()
            writer.write(json.dumps([number, request]).encode() + b"\n")
            return await asyncio.wait_for(waiting[number], seconds)
        except (OSError, asyncio.TimeoutError):
            return None

    async def read(self, server, reader, waiting):
        try:
            while (line := await reader.readline()).endswith(b"\n"):
                number, reply = json.loads(line)
                if not (future := waiting.pop(number)).done():
                    future.set_result(reply)
        except OSError:
            pass
        self.links.pop(server)[0].close()
        for future in waiting.values():
            if not future.done():
                future.set_result(None)
