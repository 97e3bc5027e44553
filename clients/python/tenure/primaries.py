"""Who owns this shard, and under which epoch? Answered with no round trip."""

import threading
import time
from collections.abc import Callable

import grpc

from .client import Client
from .life import drop_life, take_life
from .owner_table import OwnerTable
from .runs import Run, runs_of_program
from .stay import as_limit
from .values import NO_PRIMARY, Error, Failover, Owner, Settled, Stalled
from .watch import Watch

_LEAST_BETWEEN_RESTARTS_S = 1.0  # Each fetches every shard again.
_LOOK_AGAIN_S = 1.0
_PASSING = {
    grpc.StatusCode.NOT_FOUND,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
}


class Primaries:
    """A local table of every shard's primary, which a thread of its own keeps up to date.

    Only a run's table gives tokens. It can lag, so a token is not a lease: a primary sends it with
    each write on the data path, and the receiver refuses one below the highest that it has seen.
    Once a newer run has begun, the table loses every shard and ends with INVALID_ARGUMENT.
    """

    def __init__(
        self,
        client: Client,
        *,
        primary: int | None = None,
        early: bool = True,
        on_tenure: Callable[[int, Owner | None], None] | None = None,
        stale_after: float = 2.0,
        exclusive: bool = True,
    ) -> None:
        """Waits for a server, but not for the table to fill.

        With `primary` this program acts as that server, and the table has the shards that it holds.
        Making the table begins a new run, and ends the last. It needs a write token, and fills at a
        later tick. It uses that server's own process alone, at the address that the pod gives.
        Without `learn_servers` that is the only one listed, or else the one at that place.
        With `exclusive=False` it only looks on at those shards, ends no run and gives no token.

        Without `early` a failover shows only once its epoch has settled. `on_tenure` runs on the
        table's thread when a shard's tenure begins, and so for every shard at first; and with None
        when `primary` has lost one. In a table of all shards a deletion comes as an owner with
        NO_PRIMARY. It may close the table, and is then not called again.
        """
        self._client = client
        self._pod = client.ping()
        self._life: int | None = None  # None in an onlooker's table.
        self._untaken_run: dict[tuple[str, int], Run] = {}
        if exclusive and primary is not None and primary >= 0:
            self._life = take_life(primary, Primaries)
        self._primary = primary
        self._on_tenure = on_tenure
        # A pod whose log is ahead of its clocks goes at half pace.
        self._longest_wait_s = stale_after + 2 * self._pod.epoch_ms / 1000
        self._groups = [OwnerTable(primary) for _ in range(self._pod.groups)]
        self._heard_at = [time.monotonic()] * self._pod.groups
        self._stalled: Stalled | None = None
        self._failure: Error | None = None
        self._changed = threading.Condition()
        self._open: Callable[[], Watch] = lambda: self._client.watch(
            primary=primary,
            early=early,
            patience=self._longest_wait_s,
            life=self._life,
            skip_unchanged=True,
            onlooker=self._life is None,
        )
        self._watch: Watch | None = None
        self._thread = threading.Thread(target=self._run, name="tenure-primaries", daemon=True)
        self._thread.start()

    def owner(self, shard: int) -> Owner | None:
        """None for a shard that the table does not have, or not yet.

        Raises Stalled while the shard's group is `stale_after` seconds late with an epoch, and Error
        once the table has stopped for good. It carries on by itself after epochs that were lost.
        """
        group = shard % len(self._groups)
        with self._changed:
            if self._failure:
                raise Error(self._failure.code, self._failure.message)
            if not self._is_current(group):
                last = f"the table has nothing of group {group} after epoch"
                why = self._stalled or Error(
                    grpc.StatusCode.UNAVAILABLE, f"{last} {self._groups[group].settled}"
                )
                raise Stalled(why.code, why.message)
            return self._look_up(shard)

    def last_known(self, shard: int) -> Owner | None:
        """However old. For a data path that fences, and would go on while the pod is out of reach."""
        with self._changed:
            return self._look_up(shard)

    def wait_for(self, epoch: int = 1, timeout: float | None = 30.0) -> None:
        """Waits until the table has this settled epoch, or a later one, for every shard."""

        def reached() -> bool:
            return all(group.settled >= epoch for group in self._groups)

        with self._changed:
            self._changed.wait_for(lambda: reached() or self._failure, as_limit(timeout))
            if not reached():
                why = self._stalled.message if self._stalled else "some group has not settled it"
                raise self._failure or Error(grpc.StatusCode.DEADLINE_EXCEEDED, why)

    def join(self) -> None:
        """Waits until the table stops, and raises the reason."""
        self._thread.join()
        assert self._failure
        raise self._failure

    def close(self) -> None:
        drop_life(self._life, Primaries)
        self._fail(Error(grpc.StatusCode.CANCELLED, "the table was closed"))
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def __enter__(self) -> "Primaries":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _look_up(self, shard: int) -> Owner | None:
        owner = self._groups[shard % len(self._groups)].owner(shard)
        return owner._replace(token=owner.since) if owner and self._life is not None else owner

    def _is_current(self, group: int) -> bool:
        settled, now_s = self._groups[group].settled, self._client.pod_time()
        # Epochs that keep coming may still be old ones, out of a backlog.
        tick_s = self._pod.genesis_unix_ns / 1e9 + settled * self._pod.epoch_ms / 1000
        behind_s = now_s - tick_s - self._client.lag_of(group) if settled and now_s else 0.0
        # A log that is ahead of time goes at half pace, and no clock shows how far it has come.
        lacked = self._client.epoch_ahead(group) - settled if settled else 0
        behind_s = max(behind_s, 2 * lacked * self._pod.epoch_ms / 1000)
        return max(behind_s, time.monotonic() - self._heard_at[group]) <= self._longest_wait_s

    def _fail(self, error: Error) -> None:
        with self._changed:
            self._failure = self._failure or error
            if self._watch:
                self._watch.close()
            self._changed.notify_all()

    def _run(self) -> None:
        try:
            if self._life is not None and self._primary is not None:
                self._move_to_own_process(self._primary, self._life)
            not_before = 0.0
            while watch := self._begin_watch(not_before):
                not_before = time.monotonic() + _LEAST_BETWEEN_RESTARTS_S
                self._follow(watch)
        except Error as error:
            if self._life is not None and error.code == grpc.StatusCode.INVALID_ARGUMENT:
                with self._changed:
                    lost = [shard for group in self._groups for shard in group.clear()]
                self._tell(lost)
            self._fail(error)
        finally:
            self._fail(Error(grpc.StatusCode.INTERNAL, "the table's thread has failed"))

    def _move_to_own_process(self, server: int, life: int) -> None:
        """The server that is asked for its address may be cut off, and have an old map."""
        while not self._failure:
            try:
                self._client, self._untaken_run = self._client._begin_run(server, life)
                return
            except Error as error:
                if error.code not in _PASSING:
                    raise
                with self._changed:
                    self._stalled = Stalled(error.code, error.message)
                    self._changed.wait_for(lambda: self._failure, _LOOK_AGAIN_S)

    def _follow(self, watch: Watch) -> None:
        """Returns when the watch is closed, or must begin again, as after epochs that were lost."""
        while True:
            try:
                news = next(watch, None)
            except Stalled as stalled:
                self._stalled = stalled
                continue
            except Error as error:
                was_let_in = any(group.settled for group in self._groups)
                may_pass = was_let_in and error.code == grpc.StatusCode.PERMISSION_DENIED
                if may_pass or error.code == grpc.StatusCode.DATA_LOSS:
                    return
                raise
            if news is None:
                return
            self._apply(news)

    def _begin_watch(self, not_before: float) -> Watch | None:
        """None if the table has stopped."""
        with self._changed:
            if self._changed.wait_for(lambda: self._failure, not_before - time.monotonic()):
                return None
            for group in self._groups:
                group.next_is_whole = True
            self._watch = self._open()
            return self._watch

    def _apply(self, news: Settled | Failover) -> None:
        runs_of_program.update(self._untaken_run)
        self._untaken_run.clear()
        group = self._groups[news.group]
        with self._changed:
            changed = group.apply(news)
            if isinstance(news, Settled):
                self._heard_at[news.group] = time.monotonic()
                if self._stalled and time.monotonic() - min(self._heard_at) < self._longest_wait_s:
                    self._stalled = None
            self._changed.notify_all()
        self._tell(changed)

    def _tell(self, shards: list[int]) -> None:
        if self._on_tenure:
            for shard in shards:
                if self._failure:
                    return
                owner = self._look_up(shard)
                if owner is None and self._primary is None:
                    owner = Owner(NO_PRIMARY, 0, 0, 0)
                self._on_tenure(shard, owner)
