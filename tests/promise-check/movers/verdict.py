"""Judges the notes of a run. Each rule yields None for a case that held, and words for one that did not."""
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from wire import digest, notes_in

WITH_A_SET = "GAINED", "CHANGED", "DECIDED", "REFUSED"
RULES = []


def rule(function):
    RULES.append(function)
    return function


def key(note):
    """A recovery may use versions again."""
    return note["shard"], note["born"], note["lost_through"]


class Record:
    def __init__(self, work):
        self.runs = sorted(map(notes_in, work.glob("runs/*")), key=lambda run: run[0]["time"])
        self.answers, self.notes = notes_in(work / "load"), defaultdict(list)
        for note in notes_in(work / "notes"):
            self.notes[note["kind"]].append(note)
        self.said = defaultdict(list)
        for run in self.runs:
            for note in run:
                self.said[note["kind"]].append(note)
                note["by"] = run[0]["server"]
        self.heard = [note for kind in WITH_A_SET for note in self.said[kind]]
        self.sets = defaultdict(dict)  # By key and version, the first note that has it.
        for note in sorted(self.heard + self.notes["set"], key=lambda note: note["time"]):
            self.sets[key(note)].setdefault(note["version"], note)
        self.asked = defaultdict(set)  # By the set that a change would make, the tokens that asked.
        for note in self.said["change"]:
            self.asked[note["shard"], note["version"] + 1, *note["servers"]].add(note["token"])
        self.history = notes_in(work / "history")

    def askers(self, note):
        return self.asked[note["shard"], note["version"], *note["servers"]]


@rule
def one_set_for_a_version(r):
    for note in r.heard + r.notes["set"]:
        first = r.sets[key(note)][note["version"]]
        yield first["servers"] != note["servers"] and f"{first} and {note}"


@rule
def no_token_twice(r):
    first = {}
    for note in r.said["GAINED"]:
        other = first.setdefault((note["shard"], note["token"]), note)
        yield other is not note and f"{other} and {note}"


@rule
def tokens_are_the_pods(r):
    owners = {(note["shard"], note["token"]): note["primary"] for note in r.notes["owner"]}
    for note in r.said["GAINED"]:
        if (owner := owners.get((note["shard"], note["token"]))) is not None:
            yield owner != note["by"] and f"{note}, but the pod names {owner}"


@rule
def events_in_order(r):
    for run in r.runs:
        held, highest = {}, Counter()
        for note in run:
            if note["kind"] == "LOST_ALL":
                held.clear()
            elif note["kind"] == "GAINED":
                yield note["token"] <= highest[note["shard"]] and f"{note} does not rise"
                held[note["shard"]], highest[note["shard"]] = note, note["token"]
            elif note["kind"] in (*WITH_A_SET, "LOST", "RELEASE", "SKIPPED"):
                last = held.pop(note["shard"], None)
                is_right = last and last["token"] == note["token"]
                if note["kind"] != "LOST":
                    is_right = is_right and note["version"] >= last["version"]
                    held[note["shard"]] = note
                yield not is_right and f"{note} after {last}"


@rule
def sets_rise_with_tokens(r):
    """No primary hears of a later set than a successor does, whichever of the two is at fault."""
    heard = defaultdict(list)
    for note in r.heard:
        heard[key(note)].append(note)
    for notes in heard.values():
        notes.sort(key=lambda note: (note["token"], note["version"]))
        for one, other in zip(notes, notes[1:]):
            if one["token"] < other["token"]:
                yield one["version"] > other["version"] and f"{one} and {other}"


@rule
def only_primaries_add(r):
    if any(note["library"] == "replica" for note in r.said["begin"]):
        return  # The library's requests are not noted.
    since = max((note["time"] for note in r.notes["upgraded"]), default=0)
    resets = {(note["shard"], note["version"] + 1) for note in r.notes["reset"]}
    for sets in r.sets.values():
        for version, before in sets.items():
            if (after := sets.get(version + 1)) and after["time"] > since:
                gains = set(after["servers"]) - set(before["servers"])
                is_asked = r.askers(after) or (after["shard"], version + 1) in resets
                yield gains and not is_asked and f"{before} became {after}"


@rule
def a_reset_ends_the_tenure(r):
    """Nobody who held the shard before hears of the set that a reset made, or of a later one."""
    heard = defaultdict(list)
    for note in r.heard:
        heard[key(note)].append(note)
    for reset in r.notes["decided_reset"]:
        earlier = {n["token"] for n in heard[key(reset)] if n["version"] <= reset["version"]}
        for note in heard[key(reset)]:
            if note["version"] > reset["version"]:
                yield note["token"] in earlier and f"{note} after {reset}"
            if note["version"] == reset["version"] + 1:
                yield not note["is_new"] and f"{note} is not new after {reset}"


@rule
def old_reads_never_change(r):
    first = {}
    for note in r.history:
        for shard, value in note["values"].items():
            other = first.setdefault((shard, note["epoch"]), value)
            if other is not value:
                yield other != value and f"shard {shard}, epoch {note['epoch']}: {other}, {value}"


@rule
def acts_find_nothing(r):
    yield from (note["lack"] for note in r.notes["checked"])


@rule
def daemons_agree_with_the_pod(r):
    for note in r.notes["settled"]:
        yield note["lack"] and f"after {note['act']}: {note['lack']}"


@rule
def no_write_is_lost(r):
    final = {note["shard"]: note["writes"] for note in r.notes["final"]}
    for note in r.answers:
        if (writes := final.get(note["shard"])) is not None:
            seen = writes[: note["count"]]
            is_right = digest(seen) == note["digest"] and note["write"] in (None, *seen[-1:])
            yield not is_right and f"{note} is not in the shard's last state"


@rule
def no_answer_goes_back(r):
    by_shard = defaultdict(list)
    for note in r.answers:
        by_shard[note["shard"]].append(note)
    for notes in by_shard.values():
        ends = [note["time"] for note in notes]
        highest = [0, *accumulate((note["count"] for note in notes), max)]
        for note in notes:
            least = highest[bisect_left(ends, note["start"])] + (note["write"] is not None)
            yield note["count"] < least and f"{note} began after {least} writes were known"


@rule
def no_program_ends(r):
    yield from (f"{note}" for note in r.said["bug"] + r.said["ended"] + r.notes["crashed"])


def judge(work):
    """Prints the verdict, and says whether a rule is broken."""
    record, is_broken = Record(work), False
    for function in RULES:
        cases = list(function(record))
        breaches = list(filter(None, cases))
        is_broken |= bool(breaches)
        print(f"{function.__name__}: {len(cases)} cases, {len(breaches)} BROKEN")
        for words in breaches[:3]:
            print(f"    {words}")
    print("said:", {kind: len(notes) for kind, notes in record.said.items() if notes})
    print("acts:", dict(Counter(note["act"] for note in record.notes["settled"])))
    return is_broken
