"""Judges the notes of a run. Each rule yields None for a case that held, and words for one that did not."""
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf
from wire import digest, notes_in

WITH_A_SET = "GAINED", "CHANGED", "DECIDED", "REFUSED"
# From a fault's end, or a daemon's start, until every leader knows. A busy machine needs most of it.
SLACK_S = 2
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
        self.excusals = list(self.unasked_steps())

    def askers(self, note):
        return self.asked[note["shard"], note["version"], *note["servers"]]

    def unasked_steps(self):
        """(a set, the next version) where neither a daemon nor an operator can have asked for the step."""
        listed = {shard for note in self.notes["listed"] for shard in note["shards"]}
        holders, drops = defaultdict(set), defaultdict(list)
        for note in self.heard:
            holders[key(note), note["version"]].add(note["by"])
        for note in self.said["out_of_sync"]:
            drops[note["by"], note["server"]].append(note["time"])
        for shard, sets in self.sets.items():
            for version, before in sets.items() if shard[0] not in listed else ():
                if not (after := sets.get(version + 1)) or self.askers(after):
                    continue
                gone = set(before["servers"]) - set(after["servers"])
                by = holders[shard, version] | holders[shard, version + 1]
                # A process keeps an OutOfSync while the group is down, and a daemon may read late.
                times = (time for one in by for server in gone for time in drops[one, server])
                since = min(before["time"], after["time"]) - 20
                is_dropped = any(since < time < after["time"] for time in times)
                # A replacement also raises versions alone, to void requests that add the old machine.
                is_replaced = any(
                    gone <= {note["server"]} and note["begin"] < after["time"] < note["time"] + 20
                    for note in self.notes["replaced"]
                    if set(after["servers"]) <= set(before["servers"])
                )
                if not is_dropped and not is_replaced:
                    yield before, after


@rule
def one_set_for_a_version(r):
    listed = {shard for note in r.notes["listed"] for shard in note["shards"]}
    for note in r.heard + r.notes["set"]:
        first = r.sets[key(note)][note["version"]]
        if note["version"] or note["shard"] not in listed:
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
def no_set_of_a_successor(r):
    excused = {(key(after), after["version"]) for _, after in r.excusals}
    for note in r.heard:
        if (key(note), note["version"]) in excused:
            yield note["by"] not in note["servers"] and r.sets[key(note)][note["version"] - 1][
                "servers"
            ].count(note["by"]) and f"{note} excuses the primary that hears it"
        elif (tokens := r.askers(note)) and min(tokens) > note["token"]:
            # An excusal may have made the same set, for which a successor then cannot have asked.
            yield f"{note}, for which only tokens {tokens} asked"
        else:
            yield None


@rule
def excusals_leave_enough(r):
    least = r.notes["pod"][0]["min_copies"]
    for before, after in r.excusals:
        left = [server for server in before["servers"] if server in after["servers"]]
        is_right = left == after["servers"] and least <= len(left) < len(before["servers"])
        yield not is_right and f"{before} became {after}"


@rule
def excusals_keep_marks(r):
    for before, after in r.excusals:
        is_new = before["version"] == 0 or before["is_new"]
        is_resumed = any(before["time"] < n["time"] < after["time"] for n in r.notes["resumed"])
        is_wrong = (before["in_doubt"] and not is_resumed) or after["is_new"] != is_new
        yield is_wrong and f"{before} became {after}"


@rule
def excusals_leave_only_keepers(r):
    spans = defaultdict(list)  # By server, when its newest run kept its sets.
    for run in r.runs:
        server, began = run[0]["server"], run[0]["time"]
        if spans[server] and spans[server][-1][1] == inf:
            spans[server][-1][1] = run[min(1, len(run) - 1)]["time"] + SLACK_S
        spans[server] += [[began, inf]] * run[0]["keeps_sets"]
    for before, after in r.excusals:
        yield any(
            not any(begin < after["time"] and before["time"] < end for begin, end in spans[server])
            for server in after["servers"]
        ) and f"{before} became {after}"


@rule
def nobody_is_excused_in_a_restart(r):
    for restart in r.notes["restart"]:
        inside = [
            pair for pair in r.excusals if restart["begin"] < pair[1]["time"] < restart["time"]
        ]
        yield inside and f"{inside[0][0]} became {inside[0][1]}"


@rule
def dead_copies_are_excused(r):
    """Of a kill in a pod that was well, where the conditions hold and no daemon can have asked yet."""
    for note in r.notes["owed"]:
        yield note["lack"]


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
