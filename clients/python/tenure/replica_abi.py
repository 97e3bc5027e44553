"""<tenure/replica.h>, for ctypes. That header says what each field means."""

import ctypes as c
import enum
import os
from typing import Any

from .tenure_pb2 import ServeEvent

MOST_SERVERS = 16
Servers = c.c_uint32 * MOST_SERVERS


class Do(enum.IntEnum):
    SEND, ANSWER, LOG, NOTE = 1, 2, 3, 4
    WRITE, READ, STAMP, ERASE, READ_PIECE, APPLY_PIECE = 10, 11, 12, 13, 14, 15


def _fields(kind: Any, names: str) -> list[tuple[str, Any]]:
    return [(name, kind) for name in names.split()]


class LinkOptions(c.Structure):
    _fields_ = [
        ("address", c.c_char_p),
        *_fields(c.c_uint32, "server ttl_ms"),
        *_fields(c.c_char_p, "token pod_id ca_file server_name cert_file key_file"),
        ("keeps_sets", c.c_bool),
    ]


class Options(c.Structure):
    _fields_ = [
        ("pod", LinkOptions),
        ("other_addresses", c.c_char_p),
        *_fields(c.c_uint32, "min_copies patience_ms most_fills"),
        ("tells_events", c.c_bool),
        ("serves", c.c_void_p),
        ("context", c.c_void_p),
        *_fields(c.c_bool, "waits_for_every_disk sets_copies_aside"),
    ]


class Stamp(c.Structure):
    _fields_ = _fields(c.c_uint64, "token version write_token write_count")


class Set(c.Structure):
    _fields_ = [
        *_fields(c.c_uint64, "version lost_through born"),
        *_fields(c.c_bool, "is_new in_doubt"),
        ("count", c.c_uint32),
        ("servers", Servers),
    ]


class Event(c.Structure):
    _fields_ = [
        *_fields(c.c_uint32, "kind shard"),
        ("token", c.c_uint64),
        ("set", Set),
        *_fields(c.c_uint32, "server within_ms"),
        ("id", c.c_uint64),
        ("reason", c.c_char_p),
        ("home_count", c.c_uint32),
        ("homes", Servers),
    ]


class Action(c.Structure):
    _fields_ = [
        *_fields(c.c_uint32, "kind shard server piece"),
        ("id", c.c_uint64),
        ("data", c.c_void_p),
        ("size", c.c_size_t),
        ("outcome", c.c_uint32),
        *_fields(c.c_bool, "has_stamp may_lack_writes sets_aside"),
        ("stamp", Stamp),
        ("event", c.POINTER(Event)),
    ]


def bytes_at(address: int, size: int) -> bytes:
    """ctypes.string_at takes no size of 2 GiB or more, and an array makes a type for each size."""
    return (
        c.string_at(address, size)
        if size < 1 << 31
        else bytes((c.c_char * size).from_address(address))
    )


def message_of(event: Event) -> ServeEvent:
    members = event.set
    return ServeEvent(
        **{name: getattr(event, name) for name in "kind shard token server within_ms".split()},
        **{name: getattr(members, name) for name in "version lost_through born".split()},
        is_new=members.is_new,
        in_doubt=members.in_doubt,
        servers=members.servers[: members.count],
        homes=event.homes[: event.home_count],
        reason=event.reason,
    )


def load(path: str | os.PathLike[str] | None) -> c.CDLL:
    try:
        library = c.CDLL(os.fspath(path or "libtenure-replica.so"))
    except OSError as error:
        advice = "install Tenure's package, or give the path of libtenure-replica.so as `library`"
        raise OSError(f"{error}: {advice}") from None
    any_, u32, u64, size = c.c_void_p, c.c_uint32, c.c_uint64, c.c_size_t
    signatures: dict[str, list[Any]] = {
        "open": [any_, any_],
        "load": [None, any_, u32, any_],
        "close": [None, any_],
        "fd": [c.c_int, any_],
        "next": [c.c_int, any_, any_],
        "error": [c.c_char_p, any_],
        "write": [None, any_, u64, u32, any_, size],
        "read": [None, any_, u64, u32, any_, size],
        "write_born": [None, any_, u64, u32, u64, any_, size],
        "read_born": [None, any_, u64, u32, u64, any_, size],
        "receive": [c.c_char_p, any_, u32, any_, size],
        "finish": [None, any_, u64, any_, size, c.c_bool],
    }
    for name, (result, *arguments) in signatures.items():
        function = getattr(library, f"tenure_replica_{name}")
        function.restype, function.argtypes = result, arguments
    return library
