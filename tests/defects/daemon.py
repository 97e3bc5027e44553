"""A storage daemon on Serve that only notes its events."""
import queue
import random
import threading
import time

from log_common import Api, grpc, pb

K = pb.ServeEvent.Kind


class Daemon:
    def __init__(self, pod, server, on=None):
        self.api, self.server, self.on = Api(pod, server), server, on
        self.out, self.events, self.id, self.held, self.over = queue.Queue(), [], 0, {}, False
        self.lock = threading.Lock()
        threading.Thread(target=self.run, daemon=True).start()

    def requests(self):
        yield pb.ServeRequest(
            hello=dict(server=self.server, ttl_ms=1000, nonce=random.getrandbits(63) + 1)
        )
        while not self.over:
            try:
                yield self.out.get(timeout=0.1)
            except queue.Empty:
                yield pb.ServeRequest()

    def send(self, **fields):
        with self.lock:
            self.id += 1
            self.out.put(pb.ServeRequest(id=self.id, **fields))

    def release(self, e):
        self.send(releases=[dict(shard=e.shard, token=e.token)])

    def run(self):
        try:
            for response in self.api.stub.Serve(self.requests(), metadata=self.api.metadata):
                for e in response.events:
                    self.events.append((time.monotonic(), e))
                    if e.kind == K.GAINED:
                        self.held[e.shard] = e
                    if e.kind == K.LOST:
                        self.held.pop(e.shard, None)
                    if self.on:
                        self.on(self, e)
        except grpc.RpcError:
            pass
        self.over = True

    def first(self, kinds, shard, after):
        return next(
            ((t, e) for t, e in self.events if t > after and e.kind in kinds and e.shard == shard),
            None,
        )
