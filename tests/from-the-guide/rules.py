"""What the guide promises, checked against the logs of the runs and the clients' record."""

import bisect
import collections
import itertools

WITH_SET = ("GAINED", "CHANGED", "DECIDED", "REFUSED")


def grouped(entries, *keys):
    groups = collections.defaultdict(list)
    for entry in entries:
        groups[tuple(entry[key] for key in keys)].append(entry)
    return groups


def of_kind(events, *kinds):
    return [event for event in events if event["kind"] in kinds]


def acknowledged_by_shard(calls):
    return grouped([call for call in calls if "writes" in call], "shard", "born")


def check_calls(calls):
    for same in acknowledged_by_shard(calls).values():
        same.sort(key=lambda call: call["ended"])
        ends = [call["ended"] for call in same]
        most = [0, *itertools.accumulate((call["writes"] for call in same), max)]
        names = {0: 0}
        for call in same:
            found = call["writes"] - bool(call["write"])
            if found < most[bisect.bisect_left(ends, call["began"])]:
                yield "a call missed an acknowledged write", call
            for number, name in (found, call["before"]), (found + 1, call["write"]):
                if name is not None and names.setdefault(number, name) != name:
                    yield "two writes have one number", call


def check_stream(events, held):
    """Checks one run's events, and leaves its tenures in `held`."""
    tokens = {}
    for event in events:
        kind, shard = event["kind"], event.get("shard")
        if kind == "LOST_ALL":
            held.clear()
        elif kind == "GAINED":
            if event["token"] <= tokens.get(shard, 0):
                yield "a token did not rise", event
            held[shard], tokens[shard] = event, event["token"]
        elif kind in (*WITH_SET, "LOST", "RELEASE"):
            if shard not in held or held[shard]["token"] != event["token"]:
                yield "an event is of no tenure", event
            elif kind == "LOST":
                del held[shard]
            elif kind != "RELEASE":
                if (
                    event["version"] < held[shard]["version"]
                    or event["born"] != held[shard]["born"]
                ):
                    yield "a set went back, or is another shard's", event
                held[shard] = event


def check_sets(events, calls):
    """Checks the events, changes and acknowledged calls of one shard."""
    last_calls = dict(sorted((call["token"], call["began"]) for call in calls))
    told, changes = of_kind(events, *WITH_SET), of_kind(events, "change")
    gains, sets = of_kind(events, "GAINED"), {}
    asked = {(change["run"], change["id"]): change for change in changes}
    for event in told:
        if sets.setdefault(event["version"], event)["servers"] != event["servers"]:
            yield "one version has two sets", (event, sets[event["version"]])
        later = [gain for gain in gains if gain["token"] > event["token"]]
        if any(gain["version"] < event["version"] for gain in later):
            if event["kind"] == "DECIDED" or last_calls.get(event["token"], 0) > event["at"]:
                yield "a tenure went on with its successor's set", event
        if event["kind"] == "DECIDED":
            change = asked[event["run"], event["id"]]
            if any(gain["at"] < change["began"] for gain in later):
                yield "DECIDED for a primary that had been replaced before it asked", event
            if event["version"] <= change["version"] or event["token"] != change["token"]:
                yield "DECIDED without a new set", event
            if set(event["servers"]) - set(change["servers"]):
                yield "DECIDED with a copy that was left out", (event, change)
    for before, after in itertools.pairwise(sorted(sets)):
        wanted = [each["servers"] for each in changes if before <= each["version"] < after]
        if set(sets[after]["servers"]).difference(sets[before]["servers"], *wanted):
            yield "a set gained a copy unasked", sets[after]


def check_events(events, calls, primary_of):
    for (shard, token), gains in grouped(of_kind(events, "GAINED"), "shard", "token").items():
        if len(gains) > 1:
            yield "a token was given twice", gains
        if primary_of(shard, token) != gains[0]["me"]:
            yield "the pod's history names another primary", gains[0]
    for run in grouped(events, "run").values():
        yield from check_stream(run, {})
    calls_of = acknowledged_by_shard(calls)
    for shard, same in grouped(of_kind(events, *WITH_SET, "change"), "shard", "born").items():
        yield from check_sets(same, calls_of[shard])


def check_rest(events, live, shards):
    """Once all is calm, each shard has one holder and three copies, and nobody counts as dead."""
    runs, holders = grouped(events, "run"), collections.Counter()
    for run in live:
        held = {}
        list(check_stream(runs[run,], held))
        holders.update(held.keys())
        yield from (
            ("a set stays short", each) for each in held.values() if len(each["servers"]) < 3
        )
        news = {event["server"]: event for event in of_kind(runs[run,], "DEAD", "ALIVE")}
        yield from (("a live server stays DEAD", each) for each in of_kind(news.values(), "DEAD"))
    yield from (("a shard has not one holder", each) for each in shards if holders[each] != 1)
