"""A Replica's dealings with the pod: its Serve stream, and its other calls."""

import ctypes
import logging
import secrets
import threading
import time
from collections.abc import Callable
from typing import Any

from . import replica_abi as abi
from . import tenure_pb2 as pb
from .client import Client
from .replica_abi import Do
from .values import Error

_LONGEST_CALL_S = 2.0
_MOST_CALLS = 16  # The library asks again for what is left out.
_MOST_EVENTS = 4096  # In one step.


class PodLink:
    """`hand_over` has the Replica's thread call a function of the library with these arguments."""

    def __init__(
        self, client: Client, server: int, ttl: float, hand_over: Callable[..., None]
    ) -> None:
        self._client, self._server, self._ttl, self._hand_over = client, server, ttl, hand_over
        self._life = secrets.randbits(64)
        self._room = threading.Semaphore(_MOST_CALLS)
        self._request = pb.ServeRequest()
        self._interim: list[tuple[pb.SetCandidatesRequest.Entry, bytes]] = []
        self._proposals = pb.ProposeRequest()
        self.serving = client.serve(server, ttl=ttl, keeps_sets=True)

    def next_events(self) -> list[abi.Event]:
        """It waits only briefly, and says that the daemon is well."""
        events: list[abi.Event] = []
        while len(events) < _MOST_EVENTS:
            event = self.serving.next_event(0 if events else self._ttl / 8)
            if event is None:
                break
            fields = abi.set_and_homes(event)
            events.append(
                abi.Event(event.kind, event.shard, event.token, server=event.server, **fields)
            )
        return events

    def add(self, action: abi.Action, data: bytes) -> None:
        tenure = {"shard": action.shard, "token": action.token}
        change = {"version": action.set.version, "servers": action.set.servers[: action.set.count]}
        if action.kind == Do.CHANGE_SET:
            self._request.changes.add(**tenure, **change, lost_through=action.set.lost_through)
        elif action.kind == Do.TAKEN_OVER:
            self._request.taken_over.add(**tenure)
        elif action.kind == Do.RELEASE:
            self._request.releases.add(**tenure)
        elif action.kind == Do.RESIGN:
            self._request.resignations.add(**tenure)
        elif action.kind == Do.LOOK_UP:
            shards = action.shards[: action.shard_count]
            self._begin(self._look_up, action.id, shards, action.wants_servers)
        elif action.kind == Do.CALL_AS_INTERIM:
            entry = pb.SetCandidatesRequest.Entry(
                shard=action.shard, epoch=action.token, unchanged=not action.set.count, **change
            )
            self._interim.append((entry, data))
        elif action.kind == Do.PROPOSE:
            self._proposals.shards.append(action.shard)
            self._proposals.primaries.append(action.server)
            self._proposals.tags.append(0)
            self._proposals.lost_through.append(action.set.lost_through)

    def flush(self) -> None:
        if self._request.ListFields():
            self.serving._ask(self._request)
            self._request = pb.ServeRequest()
        if self._interim:
            self._begin(self._call_as_interim, self._interim)
            self._interim = []
        if self._proposals.shards:
            self._begin(self._propose, self._proposals)
            self._proposals = pb.ProposeRequest()

    def _begin(self, function: Callable[..., None], *arguments: Any) -> None:
        def run() -> None:
            try:
                function(*arguments)
            except Error as error:
                logging.getLogger("tenure").warning("a call of the pod failed: %s", error)
            finally:
                self._room.release()

        if self._room.acquire(blocking=False):
            threading.Thread(target=run, name="tenure-replica-call", daemon=True).start()

    def _call(self, name: str, request: Any, response: Any) -> Any:
        return self._client._call(name, request, response, time.monotonic() + _LONGEST_CALL_S)

    def _look_up(self, number: int, shards: list[int], wants_servers: bool) -> None:
        read = self._call("Read", pb.ReadRequest(shards=shards, early=True), pb.Answers)
        request = pb.GetCandidatesRequest(shards=shards, partial=True)
        sets = self._call("GetCandidates", request, pb.GetCandidatesResponse).candidates
        found = [
            abi.Found(shard, primary, epoch, vacant=one.vacant, **abi.set_and_homes(one))
            for shard, outcome, primary, epoch, one in zip(
                shards, read.outcomes, read.primaries, read.epochs, sets, strict=True
            )
            if outcome == pb.OUTCOME_DECIDED and not one.unavailable
        ]
        ids = []
        if wants_servers:
            status = self._call("Status", pb.StatusRequest(), pb.StatusResponse)
            ids = [one.id for one in status.servers if one.standing != pb.STANDING_REMOVED]
        found_array = (abi.Found * len(found))(*found)
        id_array = (ctypes.c_uint32 * len(ids))(*ids)
        self._hand_over("found", number, found_array, len(found), id_array, len(ids))

    def _call_as_interim(self, calls: list[tuple[pb.SetCandidatesRequest.Entry, bytes]]) -> None:
        request = pb.SetCandidatesRequest(
            primary=self._server, life=self._life, interim=True, entries=[one for one, _ in calls]
        )
        verdicts = self._call("SetCandidates", request, pb.SetCandidatesResponse).verdicts
        for (_, data), verdict in zip(calls, verdicts, strict=True):
            self._hand_over("judged", data, len(data), verdict)

    def _propose(self, request: pb.ProposeRequest) -> None:
        request.epoch = self._client.coming_epoch()
        self._call("Propose", request, pb.Answers)
