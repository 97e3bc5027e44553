"""Replicated shards for a storage daemon, over the C library. docs/data-path.md is the guide."""

import contextlib
import ctypes
import functools
import itertools
import json
import logging
import operator
import os
import queue
import select
import socket
import threading
import weakref
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Protocol

import grpc

from . import replica_abi as abi
from .replica_abi import Do
from .tenure_pb2 import ServeEvent
from .values import Error

_Path = str | os.PathLike[str]

_MOST_INPUTS = 4096
_MOST_SERVERS = 4096
_LOOK_AGAIN_S = 0.1
_ERRORS = {
    1: (grpc.StatusCode.FAILED_PRECONDITION, "nothing has happened: ask the shard's primary"),
    2: (grpc.StatusCode.RESOURCE_EXHAUSTED, "nothing has happened: the shard is busy"),
    3: (grpc.StatusCode.UNKNOWN, "the write may have taken effect, or may yet"),
}


def _number(value: Any, limit: int, what: str) -> int:
    """Arguments are converted on the caller's thread, since an error on that of `run` ends it."""
    with contextlib.suppress(TypeError):
        if 0 <= (number := operator.index(value)) < limit:
            return number
    raise ValueError(f"give {what} as an int from 0 to {limit - 1}, and not {value!r}")


def _bytes(value: Any) -> bytes:
    if not isinstance(value, (bytes, bytearray, memoryview)):
        raise ValueError(f"give bytes, and not {type(value).__name__}")
    return bytes(value)


class Store(Protocol):
    """This server's copies. All that is done between two commits must land whole or not at all.

    It should also have `set_aside(shard)`, which keeps the shard's present data somewhere else for
    an operator. That comes before a `restore` of a copy which may have writes that a reset or a
    recovery has given up. Without that method such a copy is left as it is, and is of no use.
    """

    def stamps(self) -> Iterable[tuple[int, bytes]]:
        """Each shard that has a stamp, with that stamp."""

    def set_stamp(self, shard: int, stamp: bytes) -> None:
        """Keeps these 32 bytes in place of the shard's last."""

    def write(self, shard: int, data: bytes) -> bytes:
        """Applies a client's write, with the same effect at every copy, and returns its result."""

    def read(self, shard: int, query: bytes) -> bytes:
        """Answers a client's read, from all that has been written, committed or not."""

    def dump(self, shard: int) -> bytes:
        """All the shard's data."""

    def restore(self, shard: int, dump: bytes | None) -> None:
        """Replaces the shard's data with a dump, or with nothing."""

    def commit(self) -> None:
        """Returns once everything is synced."""


class Replica:
    """All the shards of one server. `run` does the work, and any thread may call the rest.

    `send(server, message)` carries a message to `receive` at that server. It must not wait, and may
    lose the message. `address` is that of the server's own process, and the other options are those
    of <tenure/replica.h>, with times in seconds. `on_event` is shown each event of the pod. Only one
    Replica at a time may use a store.
    """

    def __init__(
        self,
        address: str,
        server: int,
        store: Store,
        send: Callable[[int, bytes], object],
        *,
        other_addresses: Sequence[str] = (),
        token: str | None = None,
        token_file: _Path | None = None,
        pod_id: str | None = None,
        ca_file: _Path | None = None,
        cert_file: _Path | None = None,
        key_file: _Path | None = None,
        ttl: float = 1.0,
        min_copies: int = 2,
        patience: float = 0.5,
        on_event: Callable[[ServeEvent], object] | None = None,
        library: _Path | None = None,
    ) -> None:
        self._library = abi.load(library)
        if token_file:
            token = f"file:{os.fspath(token_file)}"
        texts = token, pod_id, ca_file, None, cert_file, key_file
        encoded = (os.fsencode(text) if text else None for text in texts)
        self._options = abi.Options(
            abi.LinkOptions(
                address.encode(),
                server,
                round(ttl * 1000),
                *encoded,
            ),
            ",".join(other_addresses).encode(),
            min_copies,
            round(patience * 1000),
            tells_events=on_event is not None,
            sets_copies_aside=hasattr(store, "set_aside"),
        )
        self._store, self._send, self._on_event = store, send, on_event
        # They are closed with this object, so no thread can ring a descriptor that has been reused.
        self._bell, self._bell_push = socket.socketpair()
        for end in self._bell, self._bell_push:
            end.setblocking(False)
            weakref.finalize(self, end.close)
        self._inputs: queue.Queue[Callable[[], object]] = queue.Queue(_MOST_INPUTS)
        self._calls: dict[int, Future[bytes]] = {}
        self._numbers = itertools.count()
        self._closed = threading.Event()
        self._handle = None

    @classmethod
    def for_dir(
        cls,
        directory: _Path,
        server: int,
        store: Store,
        send: Callable[[int, bytes], object],
        **options: Any,
    ) -> "Replica":
        """A replica on that server of the pod whose pod.json is in the directory."""
        pod = json.loads(Path(directory, "pod.json").read_bytes())
        servers = enumerate(pod["servers"])
        addresses = {id: one["grpc"] for id, one in servers if not one.get("removed")}
        if server not in addresses:
            raise ValueError(f"the pod.json in {directory} has no server {server}")
        known = {
            "other_addresses": list(addresses.values()),
            "token": pod["token"],
            "pod_id": pod.get("pod_id"),
            "ca_file": pod.get("ca_file") and Path(directory, pod["ca_file"]),
        }
        return cls(addresses[server], server, store, send, **known | options)

    def write(self, shard: int, data: bytes, born: int | None = None) -> Future[bytes]:
        """Yields what Store.write has returned, once enough copies have committed it.

        It raises Error with FAILED_PRECONDITION if this server is not the primary, with
        RESOURCE_EXHAUSTED if the shard is busy, and with UNKNOWN if the write may have happened.
        With `born`, this server counts as the primary only of the shard that was born in that epoch.
        """
        return self._begin_call("write", shard, data, born)

    def read(self, shard: int, query: bytes, born: int | None = None) -> Future[bytes]:
        """Yields what Store.read has returned. It sees every write that was answered before."""
        return self._begin_call("read", shard, query, born)

    def receive(self, sender: int, message: bytes) -> None:
        """You must be sure who sent it."""

        def take() -> None:
            if error := self._use("receive", sender, message, len(message)):
                logging.getLogger("tenure").warning("%s", error.decode())

        sender, message = _number(sender, _MOST_SERVERS, "the sender's id"), _bytes(message)
        if sender == self._options.pod.server:
            raise ValueError(f"{sender} is not another server's id")
        self._put(take)

    def run(self) -> None:
        """Serves until `close`. It raises what the store raises, or Error if the replica ends.

        It ends if a newer run begins, if its server is replaced, or if the store is another pod's.
        """
        with contextlib.ExitStack() as stack:
            self._handle = self._library.tenure_replica_open(ctypes.byref(self._options))
            stack.callback(self._end)
            for shard, stamp in self._store.stamps():
                self._use("load", shard, ctypes.byref(abi.Stamp.from_buffer_copy(stamp)))
            ready = select.poll()
            ready.register(self._use("fd"), select.POLLIN)
            ready.register(self._bell, select.POLLIN)
            while not self._closed.is_set():
                if not self._do_actions():
                    ready.poll()
                with contextlib.suppress(BlockingIOError):
                    self._bell.recv(_MOST_INPUTS)
                for _ in range(self._inputs.qsize()):
                    self._inputs.get()()

    def close(self) -> None:
        """Ends `run`, which fails the server's shards over."""
        self._closed.set()

    def _use(self, function: str, *arguments: Any) -> Any:
        return getattr(self._library, f"tenure_replica_{function}")(self._handle, *arguments)

    def _put(self, work: Callable[[], object]) -> None:
        while not self._closed.is_set():
            with contextlib.suppress(queue.Full):
                self._inputs.put(work, timeout=_LOOK_AGAIN_S)
                with contextlib.suppress(BlockingIOError):
                    self._bell_push.send(b"!")
                return

    def _begin_call(
        self, function: str, shard: int, data: bytes, born: int | None
    ) -> Future[bytes]:
        name, data = [_number(shard, 1 << 32, "the shard's number")], _bytes(data)
        if born is not None:
            function += "_born"
            name.append(_number(born, 1 << 64, "`born`"))
        future: Future[bytes] = Future()
        future.set_running_or_notify_cancel()
        number = next(self._numbers)
        self._calls[number] = future
        self._put(functools.partial(self._use, function, number, *name, data, len(data)))
        if self._closed.is_set():
            self._answer(number, max(_ERRORS), b"")
        return future

    def _answer(self, number: int, outcome: int, result: bytes) -> None:
        future = self._calls.pop(number, None)
        if future and outcome in _ERRORS:
            future.set_exception(Error(*_ERRORS[outcome]))
        elif future:
            future.set_result(result)

    def _end(self) -> None:
        self._closed.set()
        self._use("close")
        for number in list(self._calls):
            self._answer(number, max(_ERRORS), b"")

    def _do_actions(self) -> bool:
        """Returns whether it has finished any jobs. They share one commit."""
        action = abi.Action()
        results = []
        while (got := self._use("next", ctypes.byref(action))) > 0:
            data = abi.bytes_at(action.data, action.size)
            if action.kind == Do.SEND:
                self._send(action.server, data)
            elif action.kind == Do.ANSWER:
                self._answer(action.id, action.outcome, data)
            elif action.kind == Do.LOG:
                logging.getLogger("tenure").warning("%s", data.decode())
            elif Do.WRITE <= action.kind <= Do.APPLY_PIECE:
                results.append((action.id, self._do_job(action, data)))
            elif action.kind == Do.NOTE and self._on_event:
                self._on_event(abi.message_of(action.event.contents))
        if got < 0:
            raise Error(grpc.StatusCode.INVALID_ARGUMENT, self._use("error").decode())
        if results:
            self._store.commit()
        for job, result in results:
            self._use("finish", job, result, len(result), True)
        return bool(results)

    def _do_job(self, job: abi.Action, data: bytes) -> bytes:
        """A fill is always one piece, so every write has a stamp."""
        result = b""
        if job.kind == Do.WRITE:
            result = self._store.write(job.shard, data)
        elif job.kind == Do.READ:
            result = self._store.read(job.shard, data)
        elif job.kind == Do.READ_PIECE:
            result = self._store.dump(job.shard)
        elif job.kind in (Do.APPLY_PIECE, Do.ERASE):
            if job.sets_aside:
                getattr(self._store, "set_aside")(job.shard)
            self._store.restore(job.shard, data if job.kind == Do.APPLY_PIECE else None)
        if job.has_stamp:
            self._store.set_stamp(job.shard, bytes(job.stamp))
        return result
