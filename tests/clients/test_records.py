"""A server sends records only to a library that names their format."""

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from local_pod import CHANNEL_OPTIONS, PATIENCE_S

FORMAT = 6
FAR_CURSOR = bytes([0xFF, 0xFF, 0xFF, 0x7F] * 3)


def test_only_its_own_format_gets_records_and_a_bad_cursor_is_refused(make_pod):
    pod = make_pod()
    metadata = [("authorization", f"Bearer {pod.json['token']}")]
    with grpc.insecure_channel(pod.json["servers"][0]["grpc"], CHANNEL_OPTIONS) as channel:

        def watch(**fields):
            request = pb.WatchRequest(groups=[0], **fields)
            return tenure_pb2_grpc.TenureStub(channel).Watch(request, PATIENCE_S, metadata)

        for cursors in [b"\xff"], [FAR_CURSOR, FAR_CURSOR]:
            with pytest.raises(grpc.RpcError) as refusal:
                next(watch(records_format=FORMAT, cursors=cursors))
            assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
        made_up = watch(records_format=FORMAT, cursors=[FAR_CURSOR])
        made_up.initial_metadata()

        first = next(watch(records_format=FORMAT))
        assert len(first.draw.racks) == len(pod.json["servers"])
        assert first.records and not first.settled
        for fields in (
            {"records_format": FORMAT - 1},
            {"records_format": FORMAT + 1},
            {"records_format": FORMAT, "primary": 0, "onlooker": True},
        ):
            first = next(watch(**fields))
            assert first.settled and not first.records
