"""Who owns this shard, and under which epoch? Answered with no round trip."""

import threading

import grpc

from .client import Client
from .values import Error, Owner, Value


class Primaries:
    """A local table of every shard's primary, which a thread of its own keeps up to date.

    It can lag, so an answer is not a lease. Send the epoch with each write on the data path, and
    have the receiver refuse an epoch below the highest that it has seen.
    """

    def __init__(self, client: Client) -> None:
        """Waits for a server, but not for the table to fill."""
        self._epochs = [0] * client.ping().groups
        self._values: dict[int, Value] = {}
        self._failure: Error | None = None
        self._changed = threading.Condition()
        self._watch = client.watch()
        self._thread = threading.Thread(target=self._run, name="tenure-primaries", daemon=True)
        self._thread.start()

    def owner(self, shard: int) -> Owner | None:
        """None for a shard that the pod does not have, or of which nothing has arrived yet."""
        with self._changed:
            value = self._values.get(shard)
            epoch = self._epochs[shard % len(self._epochs)]
        return None if value is None else Owner(value.primary, value.tag, epoch)

    def wait_for(self, epoch: int = 1, timeout: float = 30.0) -> None:
        """Waits until the table has this epoch, or a later one, for every shard."""
        with self._changed:
            self._changed.wait_for(lambda: min(self._epochs) >= epoch or self._failure, timeout)
            if min(self._epochs) < epoch:
                late = Error(grpc.StatusCode.DEADLINE_EXCEEDED, "some group has not settled it yet")
                raise self._failure or late

    def close(self) -> None:
        self._watch.close()
        self._thread.join()

    def __enter__(self) -> "Primaries":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self) -> None:
        try:
            for settled in self._watch:
                with self._changed:
                    self._values.update(settled.values)
                    self._epochs[settled.group] = settled.epoch
                    self._changed.notify_all()
        except Error as error:
            with self._changed:
                self._failure = error
                self._changed.notify_all()
