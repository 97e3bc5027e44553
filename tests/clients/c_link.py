"""The installed C library, with the methods of Python's Serving, so that one test serves both."""

import ctypes as c
import math
import os
import subprocess
import time
from multiprocessing.connection import wait as readable
from pathlib import Path

import grpc
import pytest
import tenure


class Options(c.Structure):
    _fields_ = [("address", c.c_char_p), ("server", c.c_uint32), ("ttl_ms", c.c_uint32)] + [
        (name, c.c_char_p) for name in "token pod_id ca_file server_name cert_file key_file".split()
    ]
    _fields_ += [("keeps_sets", c.c_bool)]


class Set(c.Structure):
    _fields_ = [
        ("version", c.c_uint64),
        ("lost_through", c.c_uint64),
        ("born", c.c_uint64),
        ("is_new", c.c_bool),
        ("in_doubt", c.c_bool),
        ("count", c.c_uint32),
        ("servers", c.c_uint32 * 16),
    ]


class Event(c.Structure):
    _fields_ = [
        ("kind", c.c_int),
        ("shard", c.c_uint32),
        ("token", c.c_uint64),
        ("set", Set),
        ("server", c.c_uint32),
        ("within_ms", c.c_uint32),
        ("id", c.c_uint64),
        ("reason", c.c_char_p),
        ("home_count", c.c_uint32),
        ("homes", c.c_uint32 * 16),
    ]


def load(folder):
    if (
        "TENURE_SANITIZE:STRING=\n"
        not in Path(os.environ["TENURE_BUILD"], "CMakeCache.txt").read_text()
    ):
        pytest.skip("Python cannot load a library that needs a sanitizer")
    script = """cmake --install "$TENURE_BUILD" --component serve --prefix . &&
        cc -shared -o serve.so -u tenure_open $(pkg-config --libs tenure-serve)"""
    found = os.environ | {"PKG_CONFIG_PATH": "lib/pkgconfig"}
    subprocess.run(script, shell=True, check=True, cwd=folder, env=found)
    library = c.CDLL(str(folder / "serve.so"))
    library.tenure_open.restype = c.c_void_p
    library.tenure_error.restype = c.c_char_p
    library.tenure_change_set.restype = c.c_uint64
    return library


class CLink:
    def __init__(self, library, server, ttl, keeps_sets=False, **texts):
        texts = {name: str(text).encode() for name, text in texts.items()}
        options = Options(server=server, ttl_ms=round(ttl * 1000), keeps_sets=keeps_sets, **texts)
        self.library, self.link = library, c.c_void_p(library.tenure_open(c.byref(options)))

    @property
    def error(self):
        text = self.library.tenure_error(self.link)
        return text and text.decode()

    def next_event(self, timeout=math.inf):
        deadline, event = time.monotonic() + timeout, Event()
        while (got := self.library.tenure_next(self.link, c.byref(event))) == 0:
            left = min(deadline - time.monotonic(), 3600)
            if left <= 0 or not readable([self.library.tenure_fd(self.link)], left):
                return None
        if got < 0:
            raise tenure.Error(grpc.StatusCode.UNKNOWN, self.error)
        fields = {name: getattr(event, name) for name, _ in Event._fields_ if name != "set"}
        fields["homes"] = event.homes[: fields.pop("home_count")]
        fields |= {name: getattr(event.set, name) for name, _ in Set._fields_[:-2]}
        return tenure.ServeEvent(servers=event.set.servers[: event.set.count], **fields)

    def change_set(self, shard, token, version, servers):
        new = Set(version=version, count=len(servers), servers=tuple(servers))
        return self.library.tenure_change_set(self.link, shard, c.c_uint64(token), c.byref(new))

    def taken_over(self, shard, token):
        self.library.tenure_taken_over(self.link, shard, c.c_uint64(token))

    def out_of_sync(self, server):
        self.library.tenure_out_of_sync(self.link, server)

    def release(self, shard, token):
        self.library.tenure_release(self.link, shard, c.c_uint64(token))

    def resign(self, shard, token):
        self.library.tenure_resign(self.link, shard, c.c_uint64(token))

    def leave(self):
        self.library.tenure_close(self.link)
        self.link = None
