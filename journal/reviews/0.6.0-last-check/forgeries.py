"""Forges one entry of a good record at a time. The rule that it names must then be broken."""

import collections
from collections.abc import Callable

import judge
from judge import DECIDED, UNDECIDED, Entry, Record


def later(record: Record) -> Entry:
    """The times of a call that came after all others."""
    end = record["end"][0]["t1"]
    return {"t0": end + 1, "t1": end + 2}


def read(record: Record, asked: int, *row: int) -> Record:
    entry = later(record) | {"epoch": asked, "early": False, "rows": [row]}
    return {"read": record["read"] + [entry]}


def counters(record: Record) -> list[Entry]:
    return [e for e in record["written"] if e["key"] == "counter" and e["shard"] == 0]


def got(record: Record, entry: Entry, value: int) -> Record:
    return {"got": record["got"] + [entry | later(record) | {"value": value}]}


def gain(record: Record, **changes: object) -> Record:
    entry = next(entry for entry in record["event"] if entry["kind"] == "GAINED")
    return {"event": record["event"] + [entry | later(record) | changes]}


def sets(record: Record, *row: object) -> Record:
    return {"sets": record["sets"] + [later(record) | {"rows": [row]}]}


def without(record: Record, kind: str, index: int) -> Record:
    return {kind: record[kind][:index] + record[kind][index + 1 :]}


FORGERIES: list[tuple[Callable[[Record], judge.Breaches], Callable[[Record], Record]]] = [
    (judge.an_instance_has_one_value_for_ever, lambda r: read(r, 9, 0, DECIDED, 9, 99, 0)),
    (judge.every_epoch_can_be_read_at_the_end, lambda r: {"read": r["read"][:-50]}),
    (judge.a_value_was_proposed_and_not_refused, lambda r: read(r, 9, 0, DECIDED, 9, 1, 10**9)),
    (judge.a_read_is_linearizable, lambda r: read(r, 9, 0, UNDECIDED, 9, 0, 0)),
    (judge.a_read_is_linearizable, lambda r: read(r, 0, 0, DECIDED, 9, 0, 0)),
    (judge.a_watch_has_no_gap_and_no_repeat, lambda r: without(r, "settled", 500)),
    (
        judge.nothing_is_decided_without_a_majority,
        lambda r: {"outage": [r["end"][0] | {"t0": r["rest"][0]["t1"]}]},
    ),
    (judge.a_token_belongs_to_one_run_of_the_decided_primary, lambda r: gain(r, run=1)),
    (judge.a_token_belongs_to_one_run_of_the_decided_primary, gain),
    (judge.only_a_member_gains_a_shard, lambda r: gain(r, set=[99])),
    (judge.a_version_names_one_set_and_never_goes_back, lambda r: gain(r, set=[99])),
    (
        judge.a_version_names_one_set_and_never_goes_back,
        lambda r: sets(r, *r["sets"][0]["rows"][0]),
    ),
    (judge.every_member_has_every_acknowledged_write, lambda r: sets(r, 0, 10**6, [99], [])),
    (judge.the_store_is_linearizable, lambda r: got(r, counters(r)[-2], counters(r)[-2]["value"])),
    (judge.the_store_is_linearizable, lambda r: got(r, counters(r)[0], 10**9)),
    (
        judge.the_store_is_linearizable,
        lambda r: got(r, next(e for e in r["written"] if "once" in e["key"]), 0),
    ),
    (
        judge.the_last_members_have_what_was_read_last,
        lambda r: {"disk": [r["disk"][0] | {"rows": {}}]},
    ),
    (
        judge.a_removed_server_is_in_no_set,
        lambda r: sets(r, 0, 10**6, r["removed"][0]["servers"], []),
    ),
    (
        judge.a_version_names_one_map,
        lambda r: {"status": r["status"] + [r["status"][0] | {"servers": []}]},
    ),
    (judge.only_a_bad_disk_needs_a_reset, lambda r: {"reset": [later(r)]}),
    (judge.a_memory_has_at_most_eight_accessors, lambda r: {"status": [{"accessors": 9}]}),
]


def missed(record: Record) -> list[str]:
    return [
        rule.__name__
        for rule, forge in FORGERIES
        if not any(rule(collections.defaultdict(list, record | forge(record))))
    ]
