"""However a server or a proxy ends the C library's stream, the link says why, and dials again."""

import socket
from multiprocessing.connection import wait as readable

import c_link
import pytest
import tenure
from local_pod import eventually

DATA, HEADERS, RESET, SETTINGS, GOAWAY, CONTINUATION = 0, 1, 3, 4, 7, 9
END_STREAM, END_HEADERS = 1, 4
GRPC = {":status": "200", "content-type": "application/grpc"}
# As a response, it would be sound and say nothing.
EMPTY_MESSAGE = bytes(5)


def frame(kind, flags, payload=b"", stream=1):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags, 0, 0, 0, stream]) + payload


def block(fields):
    return "".join(f"\0{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in fields.items()).encode()


def headers(fields, flags=0):
    return frame(HEADERS, END_HEADERS | flags, block(fields))


def page(status):
    return headers({":status": status, "content-type": "text/html"}) + frame(DATA, 0, EMPTY_MESSAGE)


# What the other end sends, in pieces that arrive one by one. It then keeps the connection open.
ENDINGS = {
    "no trailers": ([headers(GRPC), frame(DATA, END_STREAM)], "the stream has ended"),
    "no status": ([headers(GRPC), headers({"x": "y"}, END_STREAM)], "the stream has ended"),
    "only headers": ([headers(GRPC, END_STREAM)], "the stream has ended"),
    "reset": ([headers(GRPC), frame(RESET, 0, bytes(4))], "the stream has ended"),
    "turned away": ([frame(GOAWAY, 0, bytes(8), stream=0)], "the stream has ended"),
    "a proxy's page": ([page("503")], "HTTP status 503"),
    "another service": ([page("200")], "HTTP status 200"),
    "a reason after its status": (
        [
            frame(HEADERS, END_STREAM, block(GRPC | {"grpc-status": "14"})),
            frame(CONTINUATION, END_HEADERS, block({"grpc-message": "a%20b is 100%full"})),
        ],
        "a b is 100%full",
    ),
}


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return c_link.load(tmp_path_factory.mktemp("c"))


@pytest.fixture
def answer(library):
    """Answers a new link's call with these pieces. Returns the link, and where it dials."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        link = c_link.CLink(library, 0, 60, address="%s:%d" % listener.getsockname())
        eventually(lambda: link.next_event(0) or readable([listener], 0), "it dials")
        with listener.accept()[0] as near:
            eventually(lambda: link.next_event(0) or readable([near], 0), "it calls")

            def send(pieces):
                near.sendall(frame(SETTINGS, 0, stream=0))
                for piece in pieces:
                    link.next_event(0.05)
                    near.sendall(piece)
                return link, listener

            yield send
        link.leave()


@pytest.mark.parametrize("ending", ENDINGS)
def test_it_dials_again(answer, ending):
    pieces, why = ENDINGS[ending]
    link, listener = answer(pieces)
    eventually(lambda: link.next_event(0) or readable([listener], 0), "it dials again")
    assert why in link.error


@pytest.mark.parametrize("status", ["401", "403", "404"])
def test_a_proxys_refusal_ends_a_link_that_was_never_answered(answer, status):
    link, _ = answer([page(status)])
    with pytest.raises(tenure.Error, match=f"HTTP status {status}"):
        eventually(lambda: link.next_event(0), "it ends")
