"""flood.py WORK SERVER KIND EPOCH SECONDS: floods one process of the pod in WORK, from a program of its own, and stops by itself."""
import json
import os
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path
import grpc


def main(work, server, kind, epoch, seconds):
    sys.path[:0] = work, str(Path(__file__).resolve().parents[1])
    from clients import connect, pb

    pod, end, held = (
        json.loads(Path(work, "pod/pod.json").read_text()),
        time.monotonic() + float(seconds),
        [],
    )
    address = next(entry["grpc"] for entry in pod["servers"] if entry["id"] == int(server))
    channel, metadata = connect(pod, address), [("authorization", f"Bearer {pod['read_token']}")]

    def call(method, request):
        return channel.unary_unary(f"/tenure.v1.Tenure/{method}").future(request, 1, metadata)

    def stranger():
        host, port = address.rsplit(":", 1)
        connection = socket.create_connection((host, int(port)), 1)
        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[: len(held) % 25] + os.urandom(len(held) % 2 * 100)
        )
        return connection

    read = pb.ReadRequest(
        epoch=max(1, int(epoch) // 2), shards=[shard % 60 for shard in range(65536)]
    ).SerializeToString()
    watch = pb.WatchRequest(from_epoch=int(epoch) + 10**6).SerializeToString()
    near = pb.WatchRequest(from_epoch=int(epoch) + 60).SerializeToString()
    step, most, pause = {
        "reads": (lambda: call("Read", read), 100, 0.005),
        "statuses": (lambda: call("Status", b""), 1000, 0),
        "watches": (
            lambda: channel.unary_stream("/tenure.v1.Tenure/Watch")(watch, None, metadata),
            500,
            0,
        ),
        "cancelled watches": (
            lambda: channel.unary_stream("/tenure.v1.Tenure/Watch")(near, None, metadata),
            20,
            0,
        ),
        "refused calls": (
            lambda: channel.unary_unary("/" + "x" * 4000).future(b"", 1),
            1000,
            0,
        ),
        "strangers": (stranger, 3000, 0),
    }[kind]
    while time.monotonic() < end:
        with suppress(OSError, grpc.RpcError):
            held.append(step())
        if len(held) > most:
            oldest = held.pop(0)
            oldest.close() if kind == "strangers" else oldest.cancel()
        time.sleep(pause)


if __name__ == "__main__":
    main(*sys.argv[1:])
    os._exit(0)  # gRPC's threads may never end.
