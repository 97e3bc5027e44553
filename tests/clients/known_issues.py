"""The scripts of tests/defects run these. Each ends in `xfail` while its bug is there."""

import grpc
import pytest
import tenure
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT
from tenure import Verdict
from test_present_run import SERVER, SHARD, keep


def test_a_refused_table(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.move([SHARD], SERVER)
    addresses = [server["grpc"] for server in pod.json["servers"]]
    with (
        tenure.Client.for_dir(pod.dir) as daemon,
        tenure.Client.for_dir(pod.dir) as other,
        tenure.Client(addresses, token=pod.json["read_token"]) as reader,
        tenure.Primaries(daemon, primary=SERVER) as table,
    ):
        table.wait_for(timeout=PATIENCE_S)
        token = table.last_known(SHARD).token
        assert keep(other, [SERVER, 0, 1], token) == Verdict.DECIDED
        with tenure.Primaries(reader, primary=SERVER) as refused:
            with pytest.raises(tenure.Error, match="turn `exclusive` off"):
                refused.join()
        assert keep(daemon, [SERVER, 0], token) == Verdict.DECIDED
        try:
            assert keep(other, [SERVER], token) == Verdict.DECIDED
        except tenure.Error as error:
            assert error.code == grpc.StatusCode.DATA_LOSS
            pytest.xfail(f"the run goes on, but its other client got {error}")
