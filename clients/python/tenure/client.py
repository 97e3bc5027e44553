"""Calls to a pod."""

import json
import os
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .calls import Calls, after_earlier_try
from .coming_epoch import coming_epoch_in, is_too_soon_to_propose, patience_for_leader_s
from .keep_alive import KeepAlive
from .link import Link
from .runs import Run, runs_of_program
from .servers import Servers
from .serving import Serving
from .shards import (
    CHANGES_NOTHING,
    MOST_NEW_IDS,
    candidates_of,
    name_premise,
    new_request_id,
    shard_of,
    shards_in,
)
from .token_source import TokenSource, check_printable
from .values import (
    Answer,
    Candidates,
    Error,
    ListedShard,
    NewCandidates,
    Outcome,
    OutcomeUnknown,
    SetAnswer,
    Shard,
    Value,
    Verdict,
)
from .watch import Watch

_TOO_SOON = (
    "a recovery or a restore gave up every epoch that is near enough to propose for; try again"
)
_REPEAT_PAUSE_S = 0.1


def _check_authorities(ca_pem: bytes) -> None:
    """Given damaged ones, gRPC would say only that no server answers."""
    try:
        text = ca_pem.decode("ascii", errors="ignore")
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
    except ssl.SSLError as error:
        raise ValueError("ca_pem is damaged, or is not in PEM: copy ca.pem again") from error


# Options that are off by default, such as `at_once`, `early` and `force`, set the fields of those
# names. tenure.proto says what each gains, why it is off and when to turn it on.
class Client:
    """A connection to a pod, which any thread may use.

    It sticks to one server. When that one dies or falls silent it finds another, and repeats its
    calls and resumes its watches there. A call that has no answer in `timeout` seconds raises Error.
    With `math.inf` it waits until the client is closed.
    """

    def __init__(
        self,
        servers: Sequence[str],
        *,
        token: str | None = None,
        token_file: str | os.PathLike[str] | None = None,
        ca_pem: bytes | None = None,
        certificate_pem: bytes | None = None,
        key_pem: bytes | None = None,
        timeout: float = 30.0,
        learn_servers: bool = True,
        pod_id: str | None = None,
    ) -> None:
        """`servers` are "host:port". List them all: any one may be the only one alive at the start.

        With `learn_servers` it learns of the pod's other servers, also of those that come later.
        `token_file` counts in place of `token`, and a change of it takes effect within a second.
        With `ca_pem` it uses TLS. A certificate that the pod gives a role needs no token.
        With `pod_id` it shuns servers of any other pod. Otherwise the first to answer decides.
        """
        if isinstance(servers, str) or not servers:
            raise ValueError('servers must be a list such as ["host:7100"]')
        if (certificate_pem or key_pem) and not (certificate_pem and key_pem and ca_pem):
            raise ValueError("certificate_pem and key_pem go together, and need ca_pem")
        tokens = TokenSource(token, token_file)
        check_printable("pod_id", pod_id)
        if ca_pem:
            _check_authorities(ca_pem)
        self._timeout = timeout
        self._servers = list(servers)
        self.keeps_to_one_server = len(servers) == 1 and not learn_servers
        tls = (
            grpc.ssl_channel_credentials(ca_pem, key_pem, certificate_pem)
            if ca_pem is not None
            else None
        )
        self._link = Link(Servers(servers, tokens, tls, learn_servers, pod_id))
        self._call = Calls(self._link, timeout).call
        self._learns_servers = learn_servers
        self._open_at: Callable[[str], Client] = lambda address: Client(
            [address],
            token=token,
            token_file=token_file,
            ca_pem=ca_pem,
            certificate_pem=certificate_pem,
            key_pem=key_pem,
            timeout=timeout,
            learn_servers=False,
            pod_id=self._link.servers.pod_id,
        )
        self._runs: dict[int, Run] = {}  # By server: the last that this client has begun.
        self._lock = threading.Lock()
        self._by_address: dict[str, Client] | None = {}  # None once it is closed.

    @classmethod
    def for_dir(cls, directory: str | os.PathLike[str], *, timeout: float = 30.0) -> "Client":
        """A client of the pod whose pod.json is there. An admin if admin.token is there too."""
        pod = json.loads(Path(directory, "pod.json").read_bytes())
        ca_pem = Path(directory, pod["ca_file"]).read_bytes() if pod.get("ca_file") else None
        servers = [server["grpc"] for server in pod["servers"]]
        admin = Path(directory, "admin.token")
        token = admin.read_text("utf-8-sig").strip() if admin.exists() else pod["token"]
        return cls(servers, token=token, ca_pem=ca_pem, timeout=timeout, pod_id=pod.get("pod_id"))

    def close(self) -> None:
        """Calls and watches in progress raise Error, with CANCELLED."""
        self._link.close()
        with self._lock:
            others, self._by_address = self._by_address or {}, None
        for other in others.values():
            other.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def propose(
        self,
        epoch: int,
        values: Mapping[int, Value],
        *,
        at_once: bool = False,
        lost_through: Mapping[int, int] | None = None,
        born: Mapping[int, int] | None = None,
    ) -> list[Answer]:
        """Proposes a value for each shard. Returns what was decided, which may be a rival's.

        A shard that a loss has left without a primary takes a proposal only with the `lost_through`
        of its Candidates. That is the caller's word that this primary will compare every copy.
        With `born`, which needs every shard's, no proposal wins for another shard of its number.
        """
        request = pb.ProposeRequest(
            epoch=epoch,
            shards=list(values),
            primaries=[value.primary for value in values.values()],
            tags=[value.tag for value in values.values()],
            at_once=at_once,
            lost_through=[lost_through.get(shard, 0) for shard in values] if lost_through else [],
            born=[born[shard] for shard in values] if born else [],
        )
        return self._ask("Propose", request)

    def read(self, shards: Iterable[int], *, epoch: int = 0, early: bool = False) -> list[Answer]:
        """Reads one epoch; by default each shard's newest settled one, or with `early` its failover."""
        request = pb.ReadRequest(epoch=epoch, shards=shards, early=early)
        return self._ask("Read", request)

    def candidates(self, shards: Iterable[int]) -> list[list[int] | None]:
        """The servers that may be each shard's primary. Empty: any server. None: no such shard."""
        return [None if each.vacant else list(each.servers) for each in self._all_sets(shards)]

    def homes(self, shards: Iterable[int]) -> list[list[int] | None]:
        """Where each shard's copies belong, in order of preference. None: no such shard."""
        return [None if each.vacant else list(each.homes) for each in self._all_sets(shards)]

    def _all_sets(self, shards: Iterable[int]) -> list[pb.GetCandidatesResponse.Candidates]:
        deadline = time.monotonic() + self._timeout
        # Without `partial`, a group that is down would look like a server that has failed.
        request = pb.GetCandidatesRequest(shards=shards, partial=True)
        while True:
            sets = self._call("GetCandidates", request, pb.GetCandidatesResponse, deadline)
            if not any(each.unavailable for each in sets.candidates):
                return list(sets.candidates)
            time.sleep(_REPEAT_PAUSE_S)

    def candidate_sets(self, shards: Iterable[int]) -> dict[int, Candidates | None]:
        """The candidates with their versions, leaving out the shards whose groups are unavailable."""
        request = pb.GetCandidatesRequest(shards=shards, partial=True)
        response = self._call("GetCandidates", request, pb.GetCandidatesResponse)
        return {
            shard: None if candidates.vacant else candidates_of(candidates)
            for shard, candidates in zip(request.shards, response.candidates, strict=True)
            if not candidates.unavailable
        }

    def set_candidates(
        self,
        primary: int,
        changes: Mapping[int, NewCandidates],
        *,
        force: bool = False,
        reset: bool = False,
    ) -> dict[int, SetAnswer]:
        """For a primary that keeps its shards' candidates the set of copies that are in sync.

        The program must have made a table for that primary (see Primaries). The call is made in the
        run that this client began last, or else that the program did, and goes to its process.
        With `force` and an admin token it shrinks each set, and `primary` and the fencing tokens
        are not looked at. With `reset` as well, each set is reset to its one server, which gives up
        the writes that this server lacks.
        """
        request = pb.SetCandidatesRequest(primary=primary, force=force)
        for shard, change in changes.items():
            servers, token, version, lost = NewCandidates(*change)
            entry = request.entries.add(shard=shard, epoch=token, version=version, servers=servers)
            entry.lost_through, entry.reset = lost, reset
        client = self
        if not force and (run := self._run_of(primary)):
            request.life, client = run.life, self._at(run.address)
        response = client._call("SetCandidates", request, pb.SetCandidatesResponse)
        answers = map(SetAnswer, map(Verdict, response.verdicts), response.versions)
        return dict(zip(changes, answers, strict=True))

    def create_shard(
        self,
        servers: Iterable[int] = (),
        *,
        number: int | None = None,
        request_id: int | None = None,
        lost_through: int = 0,
        one_zone: bool = False,
        not_before: int = 0,
    ) -> Shard:
        """Creates a shard with that first set, by default with a free number. Needs an admin token.

        A repeat with the same `request_id`, of 64 random bits, returns the same shard. It raises
        ALREADY_EXISTS if another shard has the number, NOT_FOUND if the shard of an earlier try has
        been deleted, and FAILED_PRECONDITION if it is refused. After OutcomeUnknown, repeat it.
        `not_before` is for a `request_id` of your own, if the refusal of your last one asks for it.
        """
        request = pb.CreateShardRequest(
            request_id=new_request_id() if request_id is None else request_id,
            shard=number,
            servers=servers,
            lost_through=lost_through,
            one_zone=one_zone,
            not_before=not_before,
        )
        answer = self._ask_to_create(request)
        for _ in range(MOST_NEW_IDS if request_id is None else 0):
            if not answer.not_before:
                break
            request.request_id, request.not_before = new_request_id(), answer.not_before
            answer = self._ask_to_create(request)
        return shard_of(answer)

    def _ask_to_create(self, request: pb.CreateShardRequest) -> pb.ShardResponse:
        try:
            return self._ask_about_shard("CreateShard", request)
        except Error as error:
            if error.code in CHANGES_NOTHING:
                raise
            raise OutcomeUnknown(error.code, error.message, request.request_id) from None

    def delete_shard(self, number: int, born: int) -> None:
        """Returns once that shard does not exist, and touches no other. Needs an admin token.

        It raises ALREADY_EXISTS if the number is another shard's, and the pod knows of no such one.
        """
        request = pb.DeleteShardRequest(shard=number, born=born)
        shard_of(self._ask_about_shard("DeleteShard", request))

    def shard(self, number: int) -> Shard | None:
        """The shard that has this number now, if any does."""
        answer = self._ask_about_shard("GetShard", pb.GetShardRequest(shard=number))
        return shard_of(answer) if answer.exists else None

    def list_shards(
        self,
        *,
        primary: int | None = None,
        home: int | None = None,
        short: bool = False,
        first: int = 0,
    ) -> Iterator[ListedShard]:
        """The shards from number `first` on that pass every filter. `primary` may be NO_PRIMARY.

        It fetches a page at a time, and raises Error if a group does not answer within the timeout.
        """
        request = pb.ListShardsRequest(first=first, primary=primary, home=home, only_short=short)
        while True:
            deadline = time.monotonic() + self._timeout
            page = self._call("ListShards", request, pb.ListShardsResponse, deadline)
            while page.unavailable_groups:
                if time.monotonic() + _REPEAT_PAUSE_S >= deadline:
                    why = f"groups {sorted(page.unavailable_groups)} are busy or unavailable"
                    raise Error(grpc.StatusCode.DEADLINE_EXCEEDED, why)
                time.sleep(_REPEAT_PAUSE_S)
                page = self._call("ListShards", request, pb.ListShardsResponse, deadline)
            yield from shards_in(page)
            if not page.HasField("next"):
                return
            request.first = page.next

    def keep_alive(
        self,
        server: int,
        *,
        ttl: float = 1.0,
        is_healthy: Callable[[], bool] = lambda: True,
        address: str | None = None,
    ) -> KeepAlive:
        """Begins a run of that server's storage daemon. It goes on if this client is closed.

        `address` is that of the server's process: by default, its place among this client's servers.
        """
        return KeepAlive(self._link, address or self._listed(server), server, ttl, is_healthy)

    def serve(
        self, server: int, *, ttl: float = 1.0, address: str | None = None, keeps_sets: bool = False
    ) -> Serving:
        """Likewise, on the one stream that also brings the daemon its tenures.

        With `keeps_sets` the pod takes servers that die out of the daemon's sets unasked. Give it
        only if you keep the rules in docs/data-path-rules.md, "Let the pod drop dead copies".
        """
        return Serving(self._link, address or self._listed(server), server, ttl, keeps_sets)

    def _listed(self, server: int) -> str:
        if not 0 <= server < len(self._servers):
            raise ValueError(f"server {server} is not among those listed; give its address")
        return self._servers[server]

    def status(self) -> pb.StatusResponse:
        return self._call("Status", pb.StatusRequest(), pb.StatusResponse)

    def ping(self) -> pb.PingResponse:
        """Which server the client is using, and the pod's shape."""
        asked_at = time.monotonic()
        pod = self._call("Ping", pb.PingRequest(), pb.PingResponse)
        self._link.servers.clock.note(pod, asked_at)
        return pod

    def coming_epoch(self, shard: int | None = None) -> int:
        """The first epoch that a proposal for the shard, made now, is in time for.

        It asks the pod, so it is right whatever this machine's clock says, and also while some logs
        are ahead of time. Without a shard it is that of most cells, or of the log that is furthest
        ahead, which a group does not take if it is over 64 ticks behind that.
        After a recovery it is beyond the epochs that were given up, and waits until that is in reach.
        """
        began = time.monotonic()
        while True:
            pod = self.status()
            waited_s = time.monotonic() - began
            if is_too_soon_to_propose(pod, shard):
                if waited_s >= self._timeout:
                    raise Error(grpc.StatusCode.DEADLINE_EXCEEDED, _TOO_SOON)
            elif waited_s >= min(patience_for_leader_s(pod, shard), self._timeout):
                return coming_epoch_in(pod, shard)
            time.sleep(_REPEAT_PAUSE_S)

    def pod_time(self) -> float | None:
        """Unix time by the clocks that make epochs tick. None until a server has told it.

        A server that is not ready tells its best guess.
        """
        return self._link.servers.clock.now()

    def epoch_ahead(self, group: int) -> int:
        """About how far a group that it watches has settled, while its log is ahead of that, or 0."""
        return self._link.servers.clock.epoch_ahead(group)

    def lag_of(self, group: int) -> float:
        """By how many seconds a wrong clock makes the epochs of a group that it watches late, or 0."""
        return self._link.servers.clock.lag_of(group)

    def change(self, request: pb.ChangeRequest) -> pb.ChangeResponse:
        """Changes the pod's servers or shards, with an admin token. Look at the verdict.

        It returns once the change is decided. status() shows how far the pod has carried it out.
        New homes that name no `born` are for the shard, and replace the homes, that this call finds
        when it begins. If you have worked them out from an earlier look, name `born` and `replaces`.
        """
        if request.HasField("made_on_map"):
            return self._call("Change", request, pb.ChangeResponse)
        deadline = time.monotonic() + self._timeout
        pod = self._call("Ping", pb.PingRequest(servers_from_map=0), pb.PingResponse)
        dated = pb.ChangeRequest(made_on_map=pod.map_version)
        dated.MergeFrom(request)
        names_shards = self._name_premises(dated.shards, pod.shards)
        while True:
            answer = self._call("Change", dated, pb.ChangeResponse)
            # With a new date, a bare number would stand for whichever shard has it by then.
            if not answer.overtaken or not names_shards or time.monotonic() >= deadline:
                return answer
            dated.made_on_map = answer.map_version

    def _name_premises(self, change: pb.ChangeRequest.Shards, total: int) -> bool:
        """False if a shard could not be read: its group is silent, or none has had its number."""
        if change.HasField("only_check_from"):
            return True
        unnamed = []
        for choice in change.candidates:
            if choice.HasField("born"):
                continue
            if total <= choice.shard < change.total:  # This change adds it.
                name_premise(choice, pb.GetCandidatesResponse.Candidates())
            else:
                unnamed.append(choice)
        if not unnamed:
            return True
        read = pb.GetCandidatesRequest(shards=[choice.shard for choice in unnamed], partial=True)
        try:
            shards = self._call("GetCandidates", read, pb.GetCandidatesResponse).candidates
        except Error as error:
            if error.code != grpc.StatusCode.INVALID_ARGUMENT:
                raise
            return False
        for choice, shard in zip(unnamed, shards):
            if not shard.unavailable:
                name_premise(choice, shard)
        return not any(shard.unavailable for shard in shards)

    def ok_to_stop(self, servers: Iterable[int]) -> pb.ChangeResponse:
        """The verdict is DECIDED if every group and shard can spare these servers.

        Nothing changes, so another operator may be told the same. Only a drain excludes that.
        """
        return self.change(pb.ChangeRequest(ok_to_stop=pb.ChangeRequest.Servers(servers=servers)))

    def rebalance(self, *, confirmed: bool = False) -> pb.RebalanceResponse:
        """Says which shards the pod would send home. If `confirmed`, they also begin to move."""
        request = pb.RebalanceRequest(confirmed=confirmed)
        return self._call("Rebalance", request, pb.RebalanceResponse)

    def recover(self, group: int, *, confirmed: bool = False, **more: Any) -> pb.RecoverResponse:
        """Says what the recovery of a group would give up. If `confirmed`, also does it.

        `more` are other fields of RecoverRequest, such as `without_vouch` and `after_epoch`.
        Give a confirmation the `preview` of the answer that was shown, which binds it to that loss.
        """
        request = pb.RecoverRequest(group=group, confirmed=confirmed, **more)
        return self._call("Recover", request, pb.RecoverResponse)

    def vouch(self, incarnations: dict[int, int]) -> pb.VouchResponse:
        """Gives an operator's word that these memories' disks are no old copies.

        The keys are servers, and the values their incarnations, as status() shows them.
        """
        request = pb.VouchRequest()
        for server, incarnation in incarnations.items():
            request.memories.add(server=server, incarnation=incarnation)
        return self._call("Vouch", request, pb.VouchResponse)

    def watch(
        self,
        *,
        from_epoch: int = 0,
        groups: Iterable[int] = (),
        primary: int | None = None,
        early: bool = False,
        patience: float | None = None,
        life: int | None = None,
        skip_unchanged: bool | None = None,
        onlooker: bool = False,
    ) -> Watch:
        """Every settled epoch, by default of all groups and from the newest.

        With `primary`, lists only the shards which that server holds, gains or loses. With `early`,
        also yields each Failover. Raises Stalled whenever it has waited `patience` seconds for some
        group's epoch; by default, the client's timeout. `life` and `skip_unchanged` are as in
        WatchRequest. By default an early watch from the newest epoch skips.

        With `primary`, `early` and more than a read token it needs a `life`, or else `onlooker`:
        the caller's word that it does not act as that server.
        """
        request = pb.WatchRequest(
            from_epoch=from_epoch, groups=groups, primary=primary, early=early, life=life
        )
        request.onlooker = onlooker or not early
        wants_news = early and not from_epoch
        request.skip_unchanged = wants_news if skip_unchanged is None else skip_unchanged
        if life is not None and primary is not None and self.keeps_to_one_server:
            self._runs[primary] = Run(life, self._servers[0])
        return Watch(self._link, request, self._timeout if patience is None else patience)

    def _begin_run(self, server: int, life: int) -> tuple["Client", dict[tuple[str, int], Run]]:
        """For Primaries. Returns a client that keeps to that server's process, and the entry for
        `runs_of_program`, which must wait until the pod has taken the run."""
        run = Run(life, self._address_of_process(server))
        self._runs[server] = run
        return self._at(run.address), {(self._pod_id(), server): run}

    def _run_of(self, server: int) -> Run | None:
        return self._runs.get(server) or runs_of_program.get((self._pod_id(), server))

    def _pod_id(self) -> str:
        return self._link.servers.pod_id or self.ping().pod_id

    def _address_of_process(self, server: int) -> str:
        if self.keeps_to_one_server:
            return self._servers[0]
        if not self._learns_servers:
            if server < len(self._servers):
                return self._servers[server]
            why = f"server {server} is not among those listed"
            raise Error(grpc.StatusCode.INVALID_ARGUMENT, why)
        pod = self.status()
        if address := next((each.grpc for each in pod.servers if each.id == server), ""):
            return address
        why = f"server {pod.answered_by} knows of no server {server}"
        raise Error(grpc.StatusCode.NOT_FOUND, why)

    def _at(self, address: str) -> "Client":
        """A client that keeps to that address. It is closed with this one."""
        if self.keeps_to_one_server and address == self._servers[0]:
            return self
        with self._lock:
            if self._by_address is None:
                raise Error(grpc.StatusCode.CANCELLED, "the client was closed")
            if address not in self._by_address:
                self._by_address[address] = self._open_at(address)
            return self._by_address[address]

    def _ask_about_shard(self, name: str, request: Any) -> pb.ShardResponse:
        deadline = time.monotonic() + self._timeout
        answer = None
        while True:
            try:
                answer = self._call(name, request, pb.ShardResponse, deadline)
            except Error as error:
                if answer is None or error.code not in CHANGES_NOTHING:
                    raise
                raise after_earlier_try(error.message) from None
            if answer.verdict != answer.UNAVAILABLE:
                return answer
            if time.monotonic() + _REPEAT_PAUSE_S >= deadline:
                raise Error(grpc.StatusCode.DEADLINE_EXCEEDED, answer.reason)
            time.sleep(_REPEAT_PAUSE_S)

    def _ask(self, name: str, request: pb.ProposeRequest | pb.ReadRequest) -> list[Answer]:
        return _answers(request.shards, self._call(name, request, pb.Answers))


def _answers(shards: Sequence[int], answers: pb.Answers) -> list[Answer]:
    values = map(Value, answers.primaries, answers.tags)
    return [
        Answer(shard, epoch, Outcome(outcome), value if outcome == pb.OUTCOME_DECIDED else None)
        for shard, epoch, outcome, value in zip(
            shards, answers.epochs, answers.outcomes, values, strict=True
        )
    ]
