"""Judges a record against the promises. It knows nothing but the record."""

import bisect
import collections
import itertools
import json
import math
import operator
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
Record = dict[str, list[Entry]]
Breaches = Iterator[object]
DECIDED, UNDECIDED, REFUSED = 1, 2, 4
RULES: list[Callable[[Record], Breaches]] = []


def rule(function: Callable[[Record], Breaches]) -> Callable[[Record], Breaches]:
    RULES.append(function)
    return function


def load(file: Path) -> Record:
    record: Record = collections.defaultdict(list)
    for line in file.read_text().splitlines():
        # A daemon that is killed in a write can leave a part of a line before the next.
        entry = json.loads(line[line.rindex('{"is": ') :])
        record[entry["is"]].append(entry)
    for entries in record.values():
        entries.sort(key=operator.itemgetter("t1"))
    return record


class Highest:
    """For each key, the highest number that anybody had been told by some time."""

    def __init__(self, told: Iterable[tuple[Any, float, int]]) -> None:
        self.steps: dict[Any, list[tuple[float, int]]] = collections.defaultdict(lambda: [(0, 0)])
        for key, when, number in sorted(told, key=operator.itemgetter(1)):
            if number > self.steps[key][-1][1]:
                self.steps[key].append((when, number))

    def before(self, key: Any, when: float) -> int:
        return self.steps[key][bisect.bisect_left(self.steps[key], (when, 0)) - 1][1]


def decisions(record: Record) -> Iterator[tuple[int, int, tuple[int, int], float]]:
    """Each shard, epoch and value that a client was told of, with the time."""
    for entry in record["read"] + record["propose"]:
        for shard, outcome, epoch, primary, tag in entry["rows"]:
            if outcome == DECIDED:
                yield shard, epoch, (primary, tag), entry["t1"]
    tables: dict[tuple[int, int], dict[int, tuple[int, int]]] = collections.defaultdict(dict)
    for entry in record["settled"]:
        table = tables[entry["by"], entry["group"]]
        table.update({shard: (primary, tag) for shard, primary, tag in entry["rows"]})
        for shard, value in table.items():
            yield shard, entry["epoch"], value, entry["t1"]
    for entry in record["failover"]:
        for shard, primary, tag in entry["rows"]:
            yield shard, entry["epoch"], (primary, tag), entry["t1"]


def values(record: Record) -> dict[tuple[int, int], tuple[int, int]]:
    return {(shard, epoch): value for shard, epoch, value, _ in decisions(record)}


@rule
def an_instance_has_one_value_for_ever(record: Record) -> Breaches:
    first: dict[tuple[int, int], tuple[int, int]] = {}
    for shard, epoch, value, when in decisions(record):
        if first.setdefault((shard, epoch), value) != value:
            yield f"shard {shard}, epoch {epoch}: {first[shard, epoch]}, and {value} at {when}"


@rule
def every_epoch_can_be_read_at_the_end(record: Record) -> Breaches:
    for end in record["history"]:
        late = collections.defaultdict(
            list, read=[e for e in record["read"] if e["t0"] > end["t1"]]
        )
        wanted = itertools.product(range(end["shards"]), range(1, end["epochs"] + 1))
        yield from sorted(set(wanted) - set(values(late)))


@rule
def a_value_was_proposed_and_not_refused(record: Record) -> Breaches:
    proposed: dict[tuple[int, int], set[tuple[int, int]]] = collections.defaultdict(set)
    for entry in record["proposed"]:
        for shard, primary, tag in entry["values"]:
            proposed[shard, entry["epoch"]].add((primary, tag))
    for entry in record["propose"]:
        for (shard, primary, tag), row in zip(entry["values"], entry["rows"]):
            if row[1] == REFUSED:
                proposed[shard, entry["epoch"]].discard((primary, tag))
    decided = values(record)
    for shard, epoch, value in {one[:3] for one in decisions(record)}:
        if value[1] and value not in proposed.get((shard, epoch), ()):
            if decided.get((shard, epoch - 1), value) != value:
                # An announced restart lets a value come back after epochs without a primary.
                earlier = (decided.get((shard, one)) for one in range(epoch - 1, 0, -1))
                if next((one for one in earlier if one and one[0] >= 0), None) != value:
                    yield f"shard {shard}, epoch {epoch}: {value}"


@rule
def a_read_is_linearizable(record: Record) -> Breaches:
    told: dict[tuple[int, int], float] = {}
    for shard, epoch, _, when in decisions(record):
        told[shard, epoch] = min(when, told.get((shard, epoch), math.inf))
    groups = record["pod"][0]["groups"]
    settled = [(entry["group"], entry["t1"], entry["epoch"]) for entry in record["settled"]]
    for entry in record["read"]:
        if not entry["epoch"] and not entry["early"]:
            settled += [
                (r[0] % groups, entry["t1"], r[2]) for r in entry["rows"] if r[1] == DECIDED
            ]
    newest = Highest(settled)
    for entry in record["read"]:
        for shard, outcome, epoch, _, _ in entry["rows"]:
            if outcome == UNDECIDED and told.get((shard, entry["epoch"]), math.inf) < entry["t0"]:
                yield f"shard {shard} is undecided again: {entry}"
            if outcome == DECIDED and not entry["epoch"]:
                if epoch < newest.before(shard % groups, entry["t0"]):
                    yield f"shard {shard} goes back: {entry}"


@rule
def a_watch_has_no_gap_and_no_repeat(record: Record) -> Breaches:
    last: dict[tuple[int, int], int] = {}
    for entry in record["settled"]:
        key = entry["by"], entry["group"]
        if last.get(key, entry["epoch"] - 1) != entry["epoch"] - 1:
            yield f"after {last[key]}: {entry}"
        last[key] = entry["epoch"]


@rule
def nothing_is_decided_without_a_majority(record: Record) -> Breaches:
    pod = record["pod"][0]
    for outage in record["outage"]:
        present = (outage["t0"] - pod["genesis"]) * 1000 / pod["epoch_ms"]
        for shard, epoch, _, when in decisions(record):
            # Clients propose up to 3 epochs ahead, and failovers decide up to 2 more.
            if outage["t0"] < when < outage["t1"] and epoch > present + 6:
                yield f"shard {shard}, epoch {epoch}, at {when}"


@rule
def a_token_belongs_to_one_run_of_the_decided_primary(record: Record) -> Breaches:
    owners: dict[tuple[int, int], int] = {}
    last: dict[tuple[int, int], int] = {}
    decided = values(record)
    for entry in record["event"]:
        if entry["kind"] == "GAINED":
            key, mine = (entry["shard"], entry["token"]), (entry["shard"], entry["run"])
            if owners.setdefault(key, entry["run"]) != entry["run"]:
                yield f"two runs have it: {entry}"
            if decided.get(key, [entry["server"]])[0] != entry["server"]:
                yield f"{decided[key]} was decided: {entry}"
            if entry["token"] <= last.get(mine, 0):
                yield f"it had {last[mine]} before: {entry}"
            last[mine] = entry["token"]


def sets_told(record: Record) -> Iterator[tuple[int, int, list[int], float]]:
    for entry in record["sets"]:
        for shard, version, members, _ in entry["rows"]:
            yield shard, version, members, entry["t1"]
    for entry in record["event"]:
        if entry["kind"] in ("GAINED", "CHANGED", "DECIDED", "REFUSED"):
            yield entry["shard"], entry["version"], entry["set"], entry["t1"]


@rule
def a_version_names_one_set_and_never_goes_back(record: Record) -> Breaches:
    first: dict[tuple[int, int], list[int]] = {}
    for shard, version, members, when in sets_told(record):
        if first.setdefault((shard, version), members) != members:
            yield f"shard {shard}, version {version}: {first[shard, version]}, {members} at {when}"
    newest = Highest((shard, when, version) for shard, version, _, when in sets_told(record))
    for entry in record["sets"]:
        for shard, version, _, _ in entry["rows"]:
            if version < newest.before(shard, entry["t0"]):
                yield f"shard {shard} is back at version {version} at {entry['t0']}"


@rule
def only_a_member_gains_a_shard(record: Record) -> Breaches:
    for entry in record["event"]:
        if entry["kind"] == "GAINED" and entry["server"] not in entry["set"]:
            yield entry


@rule
def every_member_has_every_acknowledged_write(record: Record) -> Breaches:
    """At each reading of the sets, but for a disk that has been spoilt since the last rest."""
    counters = [entry for entry in record["written"] if entry["key"] == "counter"]
    acknowledged = Highest((entry["shard"], entry["t1"], entry["value"]) for entry in counters)
    holds: dict[tuple[int, int], list[tuple[float, int]]] = collections.defaultdict(
        lambda: [(0, 0)]
    )
    for entry in record["holds"]:
        holds[entry["server"], entry["shard"]].append((entry["t1"], entry["count"]))
    rests = [entry["t1"] for entry in record["rest"]] + [math.inf]
    spoilt = [
        (fault["server"], fault["t1"], rests[bisect.bisect(rests, fault["t1"])])
        for fault in record["fault"]
        if fault["kind"].endswith("disk of daemon")
    ]
    for entry in record["sets"] if counters else []:
        excused = {server for server, t0, t1 in spoilt if t0 < entry["t1"] and entry["t0"] < t1}
        for shard, version, members, _ in entry["rows"]:
            for server in set(members) - excused:
                steps = holds[server, shard]
                first, last = (bisect.bisect(steps, (entry[t], 0)) for t in ("t0", "t1"))
                has = max(count for _, count in steps[first - 1 : last])
                if has < (due := acknowledged.before(shard, entry["t0"])):
                    yield f"shard {shard} v{version} at {entry['t0']}: {server} has {has} < {due}"


@rule
def the_store_is_linearizable(record: Record) -> Breaches:
    """The test of Gibbons and Korach, for registers whose writes all differ. 0 is the first value.

    A value is surely present from the first end to the last beginning among its write and reads.
    No two such spans may overlap, and no other value's calls may fit only inside one.
    """
    calls: dict[tuple[int, str], dict[int, list[float]]]
    calls = collections.defaultdict(lambda: {0: [-1, -1, -1]})
    for entry in record["writing"]:
        calls[entry["shard"], entry["key"]][entry["value"]] = [entry["t1"], math.inf, entry["t1"]]
    for entry in record["written"]:
        calls[entry["shard"], entry["key"]][entry["value"]][1] = entry["t1"]
    answered = {entry["value"]: entry["t1"] for entry in record["written"]}
    # The block device's page on copies says that such a read may go back.
    resets = record["reset"] if record["reads_lone_writes"] else []
    for entry in record["got"]:
        until = answered.get(entry["value"], math.inf if entry["value"] > 0 else 0)
        if any(r["shard"] == entry["shard"] and entry["t1"] < r["t1"] < until for r in resets):
            continue
        span = calls[entry["shard"], entry["key"]].get(entry["value"])
        if not span or entry["t1"] < span[0]:
            yield f"nobody had written it: {entry}"
        else:
            span[1:] = min(span[1], entry["t1"]), max(span[2], entry["t0"])
    for key, spans in calls.items():
        present = sorted(
            (end, begin, value) for value, (_, end, begin) in spans.items() if end < begin
        )
        for one, other in itertools.pairwise(present):
            if other[0] < one[1]:
                yield f"{key}: value {one[2]} was read at {one[1]}, after {other[2]} at {other[0]}"
        for value, (_, end, begin) in spans.items():
            at = bisect.bisect(present, (begin,)) - 1
            if end >= begin and at >= 0 and end < present[at][1]:
                yield f"{key}: value {present[at][2]} was read after {value} was written at {end}"


@rule
def the_last_members_have_what_was_read_last(record: Record) -> Breaches:
    last = {(entry["shard"], entry["key"]): entry["value"] for entry in record["got"]}
    answered = {entry["value"] for entry in record["written"]}
    open_writes = {entry["value"] for entry in record["writing"]} - answered
    for disk in record["disk"]:
        for (shard, key), value in last.items():
            has = disk["rows"].get(key, 0)
            if shard == disk["shard"] and has != value and has not in open_writes:
                yield f"server {disk['server']}, shard {shard}, key {key}: {has}, not {value}"


@rule
def only_a_bad_disk_needs_a_reset(record: Record) -> Breaches:
    spoilt = [fault["t1"] for fault in record["fault"] if fault["kind"].endswith("disk of daemon")]
    for reset in record["reset"]:
        rest = max(
            (entry["t1"] for entry in record["rest"] if entry["t1"] < reset["t1"]), default=0
        )
        if not any(rest < when < reset["t1"] for when in spoilt):
            yield reset


@rule
def a_removed_server_is_in_no_set(record: Record) -> Breaches:
    for removal in record["removed"]:
        rest = min((e["t1"] for e in record["rest"] if e["t1"] > removal["t1"]), default=math.inf)
        for entry in record["sets"]:
            for shard, _, members, homes in entry["rows"] if entry["t0"] > rest else []:
                if set(members + homes) & set(removal["servers"]):
                    yield f"shard {shard} at {entry['t0']}: {members}, {homes}"


@rule
def a_version_names_one_map(record: Record) -> Breaches:
    first: dict[int, object] = {}
    for entry in record["status"]:
        if first.setdefault(entry["map"], entry["servers"]) != entry["servers"]:
            yield f"{first[entry['map']]} and {entry}"


@rule
def a_memory_has_at_most_eight_accessors(record: Record) -> Breaches:
    yield from (entry for entry in record["status"] if entry["accessors"] > 8)


@rule
def what_the_operator_saw(record: Record) -> Breaches:
    yield from (f"{entry['rule']}: {entry['text']} at {entry['t1']}" for entry in record["broken"])
    if not record["end"]:
        yield "the run did not come to its end"


def breaches(record: Record) -> dict[str, list[object]]:
    found = {one.__name__: list(itertools.islice(one(record), 100)) for one in RULES}
    return {name: texts for name, texts in found.items() if texts}


def counts(record: Record) -> collections.Counter[str]:
    names = "read propose unanswered settled failover sets event written got fill erase reset"
    counted = collections.Counter({name: len(record[name]) for name in names.split()})
    counted["instances"] = len(values(record))
    counted.update(f"fault: {entry['kind']}" for entry in record["fault"])
    counted.update(f"act: {entry['name']}" for entry in record["act"])
    counted.update(f"kept: {entry['rule']}" for entry in record["kept"])
    sets = {(shard, version): set(members) for shard, version, members, _ in sets_told(record)}
    primaries: dict[int, int] = {}
    for entry in record["event"]:
        if entry["kind"] == "GAINED":
            before = sets.get((entry["shard"], entry["version"] - 1), set())
            gone = before - set(entry["set"])
            counted["gained without the last primary"] += primaries.get(entry["shard"]) in gone
            primaries[entry["shard"]] = entry["server"]
    return +counted
