"""The C library and the Python client behind one interface. Events are dictionaries."""

import ctypes
from ctypes import c_bool, c_char_p, c_int, c_uint32, c_uint64, c_void_p

KINDS = "? GAINED LOST LOST_ALL CHANGED DECIDED REFUSED RELEASE DEAD ALIVE SKIPPED".split()


class Ended(Exception):
    """The run has ended for good."""


class Options(ctypes.Structure):
    _fields_ = [("address", c_char_p), ("server", c_uint32), ("ttl_ms", c_uint32)] + [
        (name, c_char_p) for name in "token pod_id ca_file server_name cert_file key_file".split()
    ]
    _fields_ += [("keeps_sets", c_bool)]


class Set(ctypes.Structure):
    _fields_ = [
        *[(name, c_uint64) for name in ("version", "lost_through", "born")],
        ("is_new", c_bool),
        ("in_doubt", c_bool),
        ("count", c_uint32),
        ("servers", c_uint32 * 16),
    ]


class Event(ctypes.Structure):
    _fields_ = [
        ("kind", c_int),
        ("shard", c_uint32),
        ("token", c_uint64),
        ("set", Set),
        ("server", c_uint32),
        ("within_ms", c_uint32),
        ("id", c_uint64),
        ("reason", c_char_p),
        ("home_count", c_uint32),
        ("homes", c_uint32 * 16),
    ]


def plain(event, of_set, servers, reason):
    fields = {name: getattr(event, name) for name in "shard token server id within_ms".split()}
    fields.update(version=of_set.version, born=of_set.born, servers=servers)
    return dict(fields, kind=KINDS[event.kind], reason=reason)


class CLink:
    def __init__(self, library, address, token, server, ttl_ms):
        self.c = ctypes.CDLL(library)
        self.c.tenure_open.restype = c_void_p
        self.c.tenure_error.restype = c_char_p
        self.c.tenure_change_set.restype = c_uint64
        options = Options(address.encode(), server, ttl_ms, token.encode())
        self.link = c_void_p(self.c.tenure_open(ctypes.byref(options)))
        self.fd = self.c.tenure_fd(self.link)

    def next(self):
        event = Event()
        got = self.c.tenure_next(self.link, ctypes.byref(event))
        if got < 0:
            raise Ended(self.c.tenure_error(self.link).decode())
        if got == 0:
            return None
        return plain(event, event.set, event.set.servers[: event.set.count], event.reason.decode())

    def change_set(self, shard, token, version, servers):
        wanted = Set(version=version, count=len(servers), servers=tuple(servers))
        return self.c.tenure_change_set(self.link, shard, c_uint64(token), ctypes.byref(wanted))

    def out_of_sync(self, server):
        self.c.tenure_out_of_sync(self.link, server)

    def release(self, shard, token):
        self.c.tenure_release(self.link, shard, c_uint64(token))

    def leave(self):
        self.c.tenure_close(self.link)


class PythonLink:
    fd = None

    def __init__(self, _library, address, token, server, ttl_ms):
        import tenure

        self.error = tenure.Error
        self.client = tenure.Client([address], token=token, learn_servers=False)
        self.run = self.client.serve(server, ttl=ttl_ms / 1000, address=address)
        self.change_set, self.out_of_sync = self.run.change_set, self.run.out_of_sync
        self.release, self.leave = self.run.release, self.run.leave

    def next(self):
        try:
            event = self.run.next_event(0)
        except self.error as error:
            raise Ended(str(error)) from error
        return event and plain(event, event, list(event.servers), event.reason)


LINKS = {"c": CLink, "python": PythonLink}
