"""<tenure/replica.h>, for ctypes. That header says what each field means."""

import ctypes as c
import enum
import os
from typing import Any

MOST_SERVERS = 16
Servers = c.c_uint32 * MOST_SERVERS


class Do(enum.IntEnum):
    SEND, ANSWER, LOG = 1, 2, 3
    WRITE, READ, STAMP, ERASE, READ_PIECE, APPLY_PIECE = 10, 11, 12, 13, 14, 15
    CHANGE_SET, TAKEN_OVER, RELEASE, RESIGN = 20, 21, 22, 23
    LOOK_UP, CALL_AS_INTERIM, PROPOSE = 30, 31, 32


def _fields(kind: Any, names: str) -> list[tuple[str, Any]]:
    return [(name, kind) for name in names.split()]


class Options(c.Structure):
    _fields_ = [
        ("server", c.c_uint32),
        ("seed", c.c_uint64),
        *_fields(c.c_uint32, "min_copies patience_ms most_fills"),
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
        *_fields(c.c_bool, "has_stamp wants_servers"),
        ("stamp", Stamp),
        ("token", c.c_uint64),
        ("set", Set),
        ("shards", c.POINTER(c.c_uint32)),
        ("shard_count", c.c_size_t),
    ]


class Found(c.Structure):
    _fields_ = [
        ("shard", c.c_uint32),
        ("primary", c.c_int32),
        ("epoch", c.c_uint64),
        ("set", Set),
        ("vacant", c.c_bool),
        ("home_count", c.c_uint32),
        ("homes", Servers),
    ]


def set_and_homes(message: Any) -> dict[str, Any]:
    """Those fields of an Event or a Found, from a ServeEvent or from Candidates."""
    numbers = message.version, message.lost_through, message.born
    marks = message.is_new, message.in_doubt
    members = Set(*numbers, *marks, len(message.servers), Servers(*message.servers))
    return {"set": members, "home_count": len(message.homes), "homes": Servers(*message.homes)}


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
        "next": [c.c_bool, any_, u64, any_],
        "due_us": [u64, any_],
        "write": [None, any_, u64, u32, any_, size],
        "read": [None, any_, u64, u32, any_, size],
        "receive": [c.c_char_p, any_, u32, any_, size],
        "finish": [None, any_, u64, any_, size, c.c_bool],
        "event": [None, any_, any_],
        "found": [None, any_, u64, any_, size, any_, size],
        "judged": [None, any_, any_, size, u32],
    }
    for name, (result, *arguments) in signatures.items():
        function = getattr(library, f"tenure_replica_{name}")
        function.restype, function.argtypes = result, arguments
    return library
