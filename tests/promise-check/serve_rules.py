"""What the record must show of the talk on Serve streams. rules.py names the promises."""
from collections import defaultdict
from itertools import combinations

WITH_A_SET = "GAINED", "CHANGED", "DECIDED", "REFUSED"


def tenures(record):
    """(server, what was said in one tenure), from its GAINED on."""
    for run in record.served:
        held, begun = {}, []
        for said in run.talk:
            if said.kind == "GAINED":
                held[said.shard] = []
                begun.append(held[said.shard])
            if said.kind == "LOST_ALL":
                held.clear()
            elif said.kind == "LOST":
                held.pop(said.shard, None)
            elif said.kind == "out_of_sync":
                for talk in held.values():
                    talk.append(said)
            elif said.shard in held:
                held[said.shard].append(said)
        yield from ((run.server, talk) for talk in begun)


def asked_by_out_of_sync(record):
    """(shard, version, time, servers) for each set that the process may have asked for in a daemon's name."""
    for _, talk in tenures(record):
        out = {s.servers[0]: s.time for s in reversed(talk) if s.kind == "out_of_sync"}
        sets = {(s.version + (s.kind == "change"), s.servers) for s in talk if s.token}
        for version, servers in sets:
            leavers = out.keys() & set(servers)
            for count in range(1, min(len(leavers) + 1, len(servers))):
                for gone in combinations(leavers, count):
                    rest = tuple(server for server in servers if server not in gone)
                    for steps in range(1, count + 1):
                        yield talk[0].shard, version + steps, max(map(out.get, gone)), rest


def events_in_order(ev):
    for run in ev.r.served:
        held, highest = {}, defaultdict(int)
        for said in ev.each("events_in_order", (s for s in run.talk if s.kind.isupper())):
            if said.kind == "LOST_ALL":
                held.clear()
                continue
            last = held.pop(said.shard, None)
            if said.kind == "GAINED":
                is_right, highest[said.shard] = said.token > highest[said.shard], said.token
            else:
                is_right = last and last.token == said.token
                is_right = is_right and (said.kind == "LOST" or said.version >= last.version)
            if not is_right:
                yield f"server {run.server} heard {said} at {ev.at(said.time)}, after {last}"
            if said.kind != "LOST":
                held[said.shard] = said


def served_sets_are_true(ev):
    """A gain's set is no older than any that an earlier tenure had decided, unless a loss lies between."""
    known = {(shard, version): servers for _, shard, version, servers in ev.listings}
    decided = defaultdict(dict)
    heard = [s for run in ev.r.served for s in run.talk if s.kind in WITH_A_SET]
    for said in (said for said in heard if said.kind == "DECIDED"):
        decided[said.shard][said.token] = said.version
    for said in ev.each("served_sets_are_true", heard):
        other = known.setdefault((said.shard, said.version), said.servers)
        if said.version and other != said.servers:
            yield f"{said} at {ev.at(said.time)}, though that version is {other}"
        for token, version in decided[said.shard].items() if said.kind == "GAINED" else ():
            if token < said.token and version > said.version:
                if not any(token <= loss.lost_through < said.token for loss in ev.r.losses):
                    yield f"{said} at {ev.at(said.time)}, though token {token} had decided version {version}"


def copies_that_rejoined_stay(ev):
    """A server that was out of sync, and that a later change has added, is not dropped again unasked."""
    for server, talk in tenures(ev.r):
        present, adding, rejoined = (), {}, set()  # adding: by the set that is asked for.
        for said in talk:
            if said.kind == "out_of_sync":
                adding = {key: new - set(said.servers) for key, new in adding.items()}
                rejoined -= set(said.servers)
            elif said.kind == "change":
                adding[said.version + 1, said.servers] = set(said.servers) - set(present)
                rejoined &= set(said.servers)
            elif said.kind in WITH_A_SET:
                present = said.servers
                if said.kind == "DECIDED":
                    rejoined |= (added := adding.get((said.version, present), set()))
                    ev.checked["copies_that_rejoined_stay"] += len(added)
                # A daemon that has yet to hear of its loss may be shown its successor's set.
                last = ev.in_force(said.shard, said.time + 1)
                is_own = all(
                    ev.primary(said.shard, e) in (None, server) for e in range(said.token, last + 1)
                )
                replaced = {s for w in ev.r.replaced if w.begin < said.time for s in w.servers}
                if (gone := rejoined - set(present) - replaced) and is_own:
                    yield f"server {server} heard {said} at {ev.at(said.time)}, though it had added {sorted(gone)} again"
                rejoined &= set(present)
