"""What the proofs about logs and their history share: a gRPC client of a local pod."""
import os, sys
from harness import BIN

os.environ.setdefault("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "100")
sys.path.insert(0, f"{BIN}/../tests/promises")
import grpc, tenure_pb2 as pb, tenure_pb2_grpc as rpc

CONTROL = os.environ.get("CONTROL") == "1"
OUTCOMES = ["UNSPECIFIED", "DECIDED", "UNDECIDED", "UNAVAILABLE", "REFUSED"]


class Api:
    """Calls one server. Each answer is a list of (outcome, epoch, primary, tag)."""

    def __init__(self, pod, server):
        options = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]
        self.stub = rpc.TenureStub(grpc.insecure_channel(pod.servers[server]["grpc"], options))
        self.metadata = [("authorization", "Bearer " + pod.info["token"])]

    def call(self, method, request, timeout=20):
        return getattr(self.stub, method)(
            request, metadata=self.metadata, timeout=timeout, wait_for_ready=True
        )

    def answers(self, method, request, timeout=20):
        try:
            a = self.call(method, request, timeout)
        except grpc.RpcError as error:
            return [(error.code().name, request.epoch, -1, 0)] * len(request.shards)
        return [
            (OUTCOMES[o], e, p, t) for o, e, p, t in zip(a.outcomes, a.epochs, a.primaries, a.tags)
        ]

    def read(self, shards, epoch=0, timeout=20):
        return self.answers("Read", pb.ReadRequest(epoch=epoch, shards=shards), timeout)

    def propose(self, epoch, shards, primaries, tags, at_once=False, timeout=20):
        request = pb.ProposeRequest(
            epoch=epoch, shards=shards, primaries=primaries, tags=tags, at_once=at_once
        )
        return self.answers("Propose", request, timeout)

    def status(self):
        return self.call("Status", pb.StatusRequest())
