"""The scripts of tests/defects run these. Each ends in `xfail` while its bug is there."""

import contextlib
import signal
import subprocess
import time

import grpc
import pytest
import tenure
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, TENURE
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


@contextlib.contextmanager
def slow_disks(pod):
    flags = "--what=memory", "--pick=ids:0,1,2,3,4", "--by-ms=500", "--for-ms=60000"
    with subprocess.Popen([TENURE, "fault", "--dir", pod.dir, "slow-disk", *flags]) as fault:
        try:
            yield
        finally:
            fault.send_signal(signal.SIGINT)


def test_a_table_on_slow_disks(make_pod):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    with tenure.Client.for_dir(pod.dir) as client, tenure.Primaries(client) as table:
        table.wait_for(timeout=PATIENCE_S)
        stale_epochs, answered_at, longest_s = set(), time.monotonic(), 0
        with slow_disks(pod):
            end = time.monotonic() + 25
            while time.monotonic() < end:
                for ahead, at_once in (1, False), (3, False), (30, True):
                    values = {SHARD: (SERVER, pod.fresh_tag())}
                    with contextlib.suppress(grpc.RpcError):
                        pod.propose(pod.epoch_now() + ahead, values, at_once=at_once, timeout=0.05)
                try:
                    table.owner(SHARD)
                    answered_at = time.monotonic()
                except tenure.Stalled:
                    stale_epochs.add(table.last_known(SHARD).epoch)
                    longest_s = max(longest_s, time.monotonic() - answered_at)
    if longest_s > 10 and len(stale_epochs) > 2:
        pytest.xfail(f"epochs settled, and the table gave no answer for {longest_s:.0f} s")
