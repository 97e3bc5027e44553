"""HTTP/2 by hand, for clients that do not behave."""

import contextlib
import ssl
import struct
import threading
from pathlib import Path

from harness import connect, split_address

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, PRIORITY, RESET, SETTINGS, PUSH, PING, GOAWAY, WINDOW, CONTINUATION = range(10)
END_STREAM, END_HEADERS = 1, 4
MIB = 1 << 20


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def header_block(path, token=None):
    fields = {":method": "POST", ":scheme": "http", ":path": path, ":authority": "x"}
    fields |= {"content-type": "application/grpc", "te": "trailers"}
    fields |= {"authorization": f"Bearer {token}"} if token else {}
    return "".join(f"\0{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in fields.items()).encode()


def call(stream, path, request=b"", token=None):
    """A whole call, with a short request."""
    message = b"\0" + len(request).to_bytes(4, "big") + request
    opening = frame(HEADERS, END_HEADERS, stream, header_block(path, token))
    return opening + frame(DATA, END_STREAM, stream, message)


def window_for_streams(size):
    return frame(SETTINGS, 0, 0, struct.pack(">HI", 4, size))


def greet(address, ca_file=None, source=None):
    """A connection on which frames may be sent."""
    link = connect(address, source=source)
    if ca_file:
        context = ssl.create_default_context(cafile=ca_file)
        context.set_alpn_protocols(["h2"])
        link = context.wrap_socket(link, server_hostname=split_address(address)[0])
    link.sendall(PREFACE + frame(SETTINGS, 0, 0) + frame(SETTINGS, 1, 0))
    return link


def frames_from(link):
    """Yields the kind, flags and stream of each, until the connection ends."""

    def take(size):
        taken = b""
        while len(taken) < size and (more := link.recv(size - len(taken))):
            taken += more
        return taken

    with contextlib.suppress(ConnectionError):
        while len(head := take(9)) == 9:
            take(int.from_bytes(head[:3], "big"))
            yield struct.unpack(">BBI", head[3:])


def peak_mib(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


@contextlib.contextmanager
def meanwhile(act):
    """Runs `act` again and again on another thread. It may be hung up on."""
    over = threading.Event()

    def repeat():
        while not over.is_set():
            with contextlib.suppress(OSError):
                act(over)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
