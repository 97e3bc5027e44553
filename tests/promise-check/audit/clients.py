"""Bare gRPC calls on asyncio, which write themselves into the record."""

import asyncio
import itertools
import os
import random
import sys
import time
from pathlib import Path

import grpc

from record import AUDIT, Call, Record, Stream
from recorder import Recorder, record_of

DEADLINE_S = 3
KEEPALIVE_MS = 50
# Freeing the last one stops gRPC's poller, which has been seen to hang. See `leave`.
_channels_ever_opened = []


def leave(code: int) -> None:
    """Ends the program without freeing anything."""
    sys.stdout.flush()
    os._exit(code)


class Clients:
    """Their times are seconds since the pod's genesis. No two proposals share a tag, and none has 0."""

    def __init__(self, messages, description: dict, deadline_s: float = DEADLINE_S):
        self.messages = messages
        self._deadline_s = deadline_s
        self._metadata = [("authorization", f"Bearer {description['token']}")]
        options = [
            ("grpc.initial_reconnect_backoff_ms", 100),
            ("grpc.enable_http_proxy", 0),
            ("grpc.max_reconnect_backoff_ms", 200),
        ]
        addresses = [server["grpc"] for server in description["servers"]]
        if description["ca_file"]:
            trust = grpc.ssl_channel_credentials(Path(description["ca_file"]).read_bytes())
            self._channels = [grpc.aio.secure_channel(to, trust, options) for to in addresses]
        else:
            self._channels = [grpc.aio.insecure_channel(to, options) for to in addresses]
        _channels_ever_opened.extend(self._channels)
        self._tags, self._watchers = itertools.count(1), itertools.count(1)
        self._runs: dict[int, int] = {}  # By server: the life of the run that changes its sets.
        self.newest = 0  # The pod's newest epoch, for whoever follows a log that is ahead of time.
        self.reached: dict[int, dict[int, int]] = {}  # By each server's own watch, in each group.

    async def open(self) -> Record:
        status = await self.ask(0, "Status", timeout=60)
        listed = await self.ask(0, "GetCandidates", timeout=60, shards=range(status.shards))
        everyone = frozenset(range(len(status.servers)))
        self._genesis = time.monotonic() - (time.time_ns() - status.genesis_unix_ns) / 1e9
        self.record = record_of(status, 0, AUDIT, servers=len(everyone))
        for shard, one in enumerate(listed.candidates):
            self.record.candidates[shard] = frozenset(one.servers) or everyone
        self._recorder = Recorder(self.messages, self.record, self.now)
        return self.record

    async def close(self) -> None:
        for channel in self._channels:
            await channel.close()

    def now(self) -> float:
        return time.monotonic() - self._genesis

    def epoch(self) -> int:
        """The last that has ticked."""
        return max(self.record.ticked(self.now()), self.newest)

    def ask(self, server: int, /, name: str, timeout: float = DEADLINE_S, **fields):
        """A call that is not recorded."""
        request = getattr(self.messages, self._method(name).input_type.name)
        return self._send(server, name, request(**fields), timeout)

    async def read(
        self, server: int, epoch: int, shards: list[int], copies: int = 1, early: bool = False
    ) -> Call:
        call = Call("Read", server, self.now(), tuple(shards), epoch, early)
        return await self._call(call, self._deadline_s, copies)

    async def propose(
        self, server: int, epoch: int, primaries: dict[int, int], at_once: bool, copies: int = 1
    ) -> Call:
        values = tuple(zip(primaries.values(), self._tags))
        call = Call("Propose", server, self.now(), tuple(primaries), epoch, at_once, values)
        return await self._call(call, self._deadline_s, copies)

    async def version_of_set(self, server: int, shard: int) -> int | None:
        call = await self._call(Call("GetCandidates", server, self.now(), (shard,), flag=True))
        return call.rows[0][0] if call.rows else None

    async def _life_of_run(self, server: int, shard: int) -> int:
        """It begins one if need be, which renews that server's tenures in the shard's group."""
        if server not in self._runs:
            life, groups = random.getrandbits(63), [shard % self.record.groups]
            watch = self.ask(server, "Watch", primary=server, life=life, groups=groups)
            self._runs[server] = life
            await watch.read()
            watch.cancel()
        return self._runs[server]

    async def set_candidates(self, shard: int, entry: tuple) -> None:
        """In a run of the entry's primary, and so at that server's process."""
        primary = entry[0]
        call = Call("SetCandidates", primary, self.now(), (shard,), asked=(entry,))
        try:
            call.life = await self._life_of_run(primary, shard)
            error = (await self._call(call)).error
        except grpc.RpcError as failure:
            error = failure.code().name
        if error == "DATA_LOSS":  # Its process does not know the run.
            self._runs.pop(primary, None)

    async def status(self, server: int):
        """The StatusResponse, or None."""
        try:
            got = await self.ask(server, "Status")
        except grpc.RpcError:
            return None
        self._recorder.note_status(server, got)
        return got

    async def watch(
        self, servers: list[int], seconds: float, nap_s: float, from_epoch: int, **what
    ) -> None:
        """Watches at each server in turn for so long, resuming where the last one left off."""
        last: dict[int, int] = {}
        what |= {"watcher": next(self._watchers), "deadline": seconds}
        for server in servers:
            if len(last) == len(what["groups"]) or from_epoch == 0:
                where = {"resume_after": {group: last.get(group, 0) for group in what["groups"]}}
            elif not last:
                where = {"from_epoch": from_epoch}
            else:
                return  # No request means "resume some groups, and begin others at an epoch".
            await self._follow(Stream(server, self.now(), **what, **where), last, nap_s)

    async def watch_own(self, server: int) -> None:
        """As a server does: its own shards in every group, at itself, until it is cancelled."""
        groups = tuple(range(self.record.groups))
        while True:
            what = {"primary": server, "early": True, "watcher": next(self._watchers)}
            last = self.reached[server] = {}
            stream = Stream(server, self.now(), groups, **what)
            await self._follow(stream, last, names_groups=False)
            while stream.ending != "DATA_LOSS":
                await asyncio.sleep(0.1)
                after = {group: last.get(group, 0) for group in groups}
                stream = Stream(server, self.now(), groups, resume_after=after, **what)
                await self._follow(stream, last)

    async def watch_closely(self, server: int, primary: int | None) -> None:
        """Every group from the first epoch, with keepalives, until it is cancelled."""
        groups = tuple(range(self.record.groups))
        stream = Stream(server, self.now(), groups, 1, primary=primary, early=True)
        await self._follow(stream, {}, keepalive_ms=KEEPALIVE_MS, names_groups=False)

    def _method(self, name: str):
        return self.messages.DESCRIPTOR.services_by_name["Tenure"].methods_by_name[name]

    def _send(self, server: int, name: str, request, timeout: float | None):
        response = getattr(self.messages, self._method(name).output_type.name)
        channel = self._channels[server]
        bind = channel.unary_stream if name in ("Watch", "KeepAlive") else channel.unary_unary
        call = bind(
            f"/tenure.v1.Tenure/{name}", type(request).SerializeToString, response.FromString
        )
        return call(request, timeout=timeout, metadata=self._metadata)

    async def _follow(self, stream: Stream, last: dict[int, int], nap_s: float = 0, **how) -> None:
        """`last` is kept at the watcher's newest Settled of each group."""
        self.record.streams.append(stream)
        request = self._recorder.watch_request(stream, **how)
        rpc = self._send(stream.server, "Watch", request, stream.deadline)
        try:
            await asyncio.sleep(nap_s)
            async for response in rpc:
                self._recorder.note_response(stream, response)
                last.update((got.group, got.epoch) for got in response.settled)
                if request.keepalive_ms and not (response.failovers or response.settled):
                    stream.keepalives.append(self.now())
            stream.ending = "OK"
        except grpc.RpcError as error:
            stream.ending = error.code().name
        finally:
            stream.end = self.now()
            rpc.cancel()

    async def _call(self, call: Call, deadline_s: float = DEADLINE_S, copies: int = 1) -> Call:
        call.deadline = deadline_s
        self.record.calls.append(call)
        request = self._recorder.request_of(call, copies)
        try:
            reply = await self._send(call.server, call.method, request, deadline_s)
            self._recorder.note_reply(call, reply, copies)
        except grpc.RpcError as error:
            call.error = error.code().name
        call.end = self.now()
        return call
