"""docs/maintenance.md: one protocol rolls under load, and another is refused and named."""

import contextlib
import json
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from traffic import traffic

EARLIER_PROTOCOL = 5
HELLO = struct.Struct("<4sH34s")


class Laggard(threading.Thread):
    """By how many epochs the slowest group was ever behind, as seen through any server."""

    def __init__(self, pod):
        super().__init__(daemon=True)
        self.pod, self.worst, self.looks, self.ending = pod, 0, 0, False

    def run(self):
        while not self.ending:
            due = self.pod.epoch_now()
            done = self.pod.cli("read", f"0-{len(self.pod.groups) - 1}", "--json", check=False)
            epochs = [answer.get("epoch", 0) for answer in json.loads(done.stdout or "[{}]")]
            self.worst, self.looks = max(self.worst, due - min(epochs)), self.looks + 1
            time.sleep(0.1)


def test_a_pod_under_load_rolls_one_server_at_a_time_and_misses_no_epoch(make_pod):
    pod = make_pod(servers=10, epoch_ms=1000, durability="disk")
    first = pod.decided(1)
    laggard = Laggard(pod)
    laggard.start()
    with traffic(pod):
        for server in pod.servers:
            for program in pod.processes[server], pod.memories[server]:
                program.stop()
            pod.memories[server].start()
            pod.processes[server].start()
            pod.becomes_whole(via=server)
    assert laggard.is_alive(), "it has watched throughout"
    laggard.ending = True
    laggard.join()
    assert laggard.looks > 10 and laggard.worst <= 1
    assert pod.decided(1) == first
    pod.read_back()


def address_of(pod, server, plus):
    host, port = pod.json["servers"][server]["grpc"].rsplit(":", 1)
    return host, int(port) + plus


@contextlib.contextmanager
def earlier_daemon(address):
    """Answers each hello as the daemon that was wanted, but for its protocol."""

    def greet():
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as link, contextlib.suppress(OSError, struct.error):
                    magic, _, rest = HELLO.unpack(link.recv(HELLO.size, socket.MSG_WAITALL))
                    link.sendall(HELLO.pack(magic, EARLIER_PROTOCOL, rest))

    with socket.create_server(address) as listener:
        greeter = threading.Thread(target=greet, daemon=True)
        greeter.start()
        yield
        listener.shutdown(socket.SHUT_RDWR)
        greeter.join()


def doctor_says(pod, words):
    via = "--server", pod.json["servers"][0]["grpc"], "--token", pod.json["token"]
    eventually(lambda: words in tenure("doctor", *via, check=False).stdout, f"doctor says {words}")


def logs_refusal(pod, server):
    log = pod.dir / f"servers/{server}/process.log"
    words = f"it speaks wire version {EARLIER_PROTOCOL}, not"
    eventually(lambda: words in log.read_text(), "the log says why")


def test_a_memory_host_of_another_protocol_is_refused_and_named(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.memories[3].stop()
    with earlier_daemon(address_of(pod, 3, plus=3)):
        logs_refusal(pod, 3)
        doctor_says(pod, f"protocol {EARLIER_PROTOCOL} in the memory host of server 3")
        pod.settles()
    pod.memories[3].start()
    doctor_says(pod, "All is well")


def test_a_process_of_another_protocol_is_named(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.processes[3].stop()
    ping = grpc.unary_unary_rpc_method_handler(
        lambda *_: pb.PingResponse(server=3, pod_id=pod.json["pod_id"]).SerializeToString()
    )
    api = grpc.method_handlers_generic_handler("tenure.v1.Tenure", {"Ping": ping})
    earlier = grpc.server(ThreadPoolExecutor(2), [api])
    earlier.add_insecure_port(pod.json["servers"][3]["grpc"])
    earlier.start()
    try:
        doctor_says(pod, "an earlier protocol in the process of server 3")
    finally:
        earlier.stop(0).wait()
    pod.processes[3].start()
    doctor_says(pod, "All is well")
