"""Single tries at the daemons of a Cluster, as a client other than kv.py might make them."""

import contextlib
import json
import secrets
import socket

from cluster import SERVERS
from local_pod import eventually


def dial(cluster, server):
    network = cluster.example.Network(cluster.pod.dir, cluster.addresses)
    connection = socket.create_connection(network.addresses[server], timeout=2)
    connection.sendall(network.secret.encode())
    return connection


def ask(cluster, server, *words):
    """A list that holds the answer, or else None."""
    with contextlib.suppress(OSError), dial(cluster, server) as connection:
        connection.sendall(json.dumps(words).encode() + b"\n")
        if (answer := connection.makefile().readline()).endswith("\n"):
            return [json.loads(answer)]


def ask_all(cluster, *words):
    return next(filter(None, (ask(cluster, server, *words) for server in SERVERS)), None)


def get(cluster, shard, key):
    return eventually(lambda: ask_all(cluster, "get", shard, key), "a read is answered")[0]


def put(cluster, shard, key, value):
    words = "put", shard, key, value, secrets.token_hex(8), 1
    eventually(lambda: ask_all(cluster, *words), "a write is acknowledged")


def log_of(cluster):
    return "".join(log.read_text() for log in cluster.folder.glob("*/kv-*.log"))
