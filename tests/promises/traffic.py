"""Clients that keep a pod busy while a test does it harm."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import grpc

CLIENTS = 3
HOT_SHARDS = 24
# What a call may end with when its server is dead or paused.
EXCUSED = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
}


def contend(pod, seed, stop):
    chance = random.Random(seed)
    hot = pod.contested
    while not stop.wait(0.005):
        via = chance.choice(pod.servers)
        epoch = pod.epoch_now() + chance.randint(1, 2)
        shards = chance.sample(hot, (len(hot) + 1) // 2)
        values = {shard: (chance.choice(pod.servers), pod.fresh_tag()) for shard in shards}
        try:
            pod.propose(epoch, values, via, at_once=chance.random() < 0.5, timeout=0.5)
            for old in (0, epoch, chance.randint(1, epoch)):
                pod.read(old, hot, chance.choice(pod.servers), timeout=0.5)
        except grpc.RpcError as error:
            if error.code() not in EXCUSED:
                raise


@contextmanager
def traffic(pod):
    """Rival proposals and reads, through random servers. The pod's ledger checks the answers."""
    stop = threading.Event()
    pod.contested = pod.shards[:HOT_SHARDS]
    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(contend, pod, seed, stop) for seed in range(CLIENTS)]
        try:
            yield
        finally:
            stop.set()
        for client in clients:
            client.result()
    pod.contested = ()
