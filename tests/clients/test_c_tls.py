"""The C library goes on dialing while no process of its own pod finishes a handshake."""

import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import wait as readable

import c_link
import pytest
from local_pod import PATIENCE_S, eventually, tenure


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as listening:
        yield listening


@pytest.fixture
def link(tmp_path, listener):
    for folder in tmp_path / "own", tmp_path / "other":
        folder.mkdir()
        (folder / "ca.pem").touch()
        tenure("certificate", "authority", "--dir", folder)
        tenure("certificate", "server", "127.0.0.1", "--dir", folder, "--out", folder)
    options = {"address": "%s:%d" % listener.getsockname(), "ca_file": tmp_path / "own/ca.pem"}
    opened = c_link.CLink(c_link.load(tmp_path), 0, 1, pod_id="ours", **options)
    yield opened
    opened.leave()


def next_connection(link, listener):
    eventually(lambda: link.next_event(0) or readable([listener], 0), "it dials")
    connection, _ = listener.accept()
    connection.settimeout(PATIENCE_S)
    return connection


def test_it_gives_up_a_handshake_that_is_never_answered(link, listener):
    with next_connection(link, listener):
        next_connection(link, listener).close()
    assert "handshake" in link.error


def test_another_pods_authority_counts_as_away(link, listener, tmp_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "other/tls.pem", tmp_path / "other/tls.key")
    with ThreadPoolExecutor() as pool:
        pool.submit(context.wrap_socket, next_connection(link, listener), server_side=True)
        eventually(lambda: link.next_event(0) or "issuer" in link.error, "it has seen that")
    next_connection(link, listener).close()
