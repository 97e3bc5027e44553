"""A gateway lists its volumes, says what is wrong, and holds on to no client that has left."""

import json
import os
import signal
import socket
import struct
import subprocess

import nbd
import pytest
from local_pod import PATIENCE_S, eventually
from rig import BLOCK, TIMEOUT_MS, VOLUME_BYTES, Disk, block_of, under
from test_clients import attach
from test_one_volume import HOMES, VOLUME, kill_at_once


@pytest.fixture
def rig(make_pod, make_rig):
    return make_rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), [HOMES, HOMES])


def log_of(rig, gateway):
    return (rig.folder / f"gateway-{gateway}.log").read_text()


def begin_opening(uri):
    """A socket on which the export has been asked for."""
    client = socket.socket(socket.AF_UNIX)
    client.connect(uri.split("socket=")[1])
    client.recv(18, socket.MSG_WAITALL)
    client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 1) + str(VOLUME).encode())
    return client


def test_it_lists_its_volumes(rig):
    command = ["nbdinfo", "--list", "--json", under("", rig.uris[VOLUME])]
    exports = json.loads(subprocess.check_output(command, timeout=PATIENCE_S))["exports"]
    found = [(each["export-name"], each["export-size"]) for each in exports]
    assert found == [("0", VOLUME_BYTES), ("1", VOLUME_BYTES)]


def test_it_offers_no_volume_that_is_larger_than_the_daemons_have(rig):
    larger = [volume | {"bytes": 2 * VOLUME_BYTES} for volume in rig.config["volumes"]]
    with pytest.raises(nbd.Error):
        Disk(rig.start_gateway(volumes=larger)[VOLUME])
    assert "Give it the same `bytes`" in log_of(rig, 2)
    attach(rig.start_gateway()[VOLUME]).pread(BLOCK, VOLUME_BYTES - BLOCK)


def test_it_says_that_its_daemons_have_another_secret_or_release(rig):
    (rig.folder / "secret").write_text("another")
    with begin_opening(rig.start_gateway(secret_file="secret")[VOLUME]):
        eventually(lambda: "is of another release" in log_of(rig, 2), "it says why it waits")


def test_a_client_that_leaves_while_it_opens_a_volume_is_forgotten(rig):
    kill_at_once(rig, HOMES)
    begin_opening(rig.uris[VOLUME]).close()
    eventually(lambda: "its client has left" in log_of(rig, 0), "the gateway gives up")


def test_it_stops_in_good_order_while_clients_wait(rig):
    writer, gateway = attach(rig.uris[VOLUME]), rig.gateways[0]
    kill_at_once(rig, HOMES)
    writer.aio_pwrite(block_of(1), 0)
    with begin_opening(rig.uris[VOLUME]):
        eventually(lambda: rig.primary(VOLUME) == -1, "the volume has no primary")
        gateway.signal(signal.SIGTERM)
        eventually(lambda: not gateway.running(), "it stops")
    assert os.waitid(os.P_PID, gateway.pid, os.WEXITED | os.WNOWAIT).si_status == 0
