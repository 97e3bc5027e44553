"""Rules for the talk on Serve streams."""

from collections import defaultdict
from itertools import combinations, pairwise
from math import inf
from operator import itemgetter

from record import NARROWED, UNTOUCHED
from rules.registry import rule

WITH_A_SET = "GAINED", "CHANGED", "DECIDED", "REFUSED"
DELIVERY_S = 0.3  # How much of a RELEASE's time may have passed when the daemon reads it.
CROSSING_S = 1  # How long a request and an event may be on their ways past each other.


def tenures(record, held_at=None):
    """(server, what was said in one tenure), from its GAINED on. With a time, only those that were held then, and only that far."""
    for run in record.served:
        held, begun = {}, []
        for said in run.talk:
            if held_at and said.time > held_at:
                break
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
        yield from ((run.server, talk) for talk in (held.values() if held_at else begun))


def needs_no_takeover(record, server, gain, drop):
    """The one exception of docs/data-path-rules.md, for this GAINED and this OutOfSync. Every condition comes from the record."""
    first_run = next(run for run in record.served if run.server == server)
    return (
        gain.version == 0
        and record.early_failover
        and server < record.servers
        and (gain.shard, gain.token) in first_run.tokens
        and not any(
            loss.group == gain.shard % record.groups and loss.lost_through < gain.token
            for loss in record.losses
        )
        and not any(
            harm.how in ("kill", "power")
            and harm.what in ("process", "server")
            and server in harm.servers
            and harm.undone < drop.time
            for harm in record.harms
        )
    )


def may_drop(record, server, gain, drop):
    """The daemons take over only the NARROWED shards."""
    return record.kind(gain.shard) == NARROWED or needs_no_takeover(record, server, gain, drop)


def crossing(record, server, gain):
    """A first run's last OutOfSync before it read this GAINED, if the process may have had the shard when that arrived."""
    if not needs_no_takeover(record, server, gain, gain):
        return []
    held_up = [
        harm.begin
        for harm in record.harms
        if harm.how == "stall" or (harm.how in ("pause", "hang") and server in harm.servers)
        if harm.what != "memory" and gain.time < harm.undone + CROSSING_S
    ]
    since = min([gain.time, *held_up]) - CROSSING_S
    talk = next(run.talk for run in record.served if run.server == server)
    return [s for s in talk if s.kind == "out_of_sync" and since < s.time < gain.time][-1:]


def asked_by_out_of_sync(record):
    """(shard, version, time, servers) for each set that the process may have asked for in a daemon's name."""
    for primary, talk in tenures(record):
        drops = [said for said in reversed(talk) if said.kind == "out_of_sync"]
        drops += crossing(record, primary, talk[0])
        out = {s.servers[0]: s.time for s in drops if may_drop(record, primary, talk[0], s)}
        sets = {(s.version + (s.kind == "change"), s.servers) for s in talk if s.token}
        for version, servers in sets:
            leavers = out.keys() & set(servers)
            for count in range(1, min(len(leavers) + 1, len(servers))):
                for gone in combinations(leavers, count):
                    rest = tuple(server for server in servers if server not in gone)
                    for steps in range(1, count + 1):
                        yield talk[0].shard, version + steps, max(map(out.get, gone)), rest


@rule("D170")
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


@rule("D171")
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


@rule("D172")
def copies_that_rejoined_stay(ev):
    """A server that was out of sync, and that a later change has added, is not dropped again unasked."""
    for server, talk in tenures(ev.r):
        heard = {said.version: said.servers for said in talk if said.kind in WITH_A_SET}
        # adding: by the version and set that are asked for. rejoined: by server, the version that added it.
        present, adding, rejoined = (), {}, {}
        for said in talk:
            if said.kind == "out_of_sync":
                adding = {key: new - set(said.servers) for key, new in adding.items()}
                rejoined.pop(said.servers[0], None)
            elif said.kind == "change":
                adding[said.version + 1, said.servers] = set(said.servers) - set(present)
            elif said.kind in WITH_A_SET:
                present = said.servers
                if said.kind == "DECIDED":
                    added = adding.get((said.version, present), set())
                    rejoined |= dict.fromkeys(added, said.version)
                    ev.checked["copies_that_rejoined_stay"] += len(added)
                # A daemon that has yet to hear of its loss may be shown its successor's set.
                last = ev.in_force(said.shard, said.time + 1)
                is_own = all(
                    ev.primary(said.shard, e) in (None, server) for e in range(said.token, last + 1)
                )
                replaced = {s for w in ev.r.replaced if w.begin < said.time for s in w.servers}
                asked_out = {
                    copy
                    for version, servers in adding
                    if version <= said.version and heard.get(version, servers) == servers
                    for copy, since in rejoined.items()
                    if since < version and copy not in servers
                }
                if (gone := rejoined.keys() - present - replaced - asked_out) and is_own:
                    yield f"server {server} heard {said} at {ev.at(said.time)}, though it had added {sorted(gone)} again"
                rejoined = {copy: since for copy, since in rejoined.items() if copy in present}


def is_newest_list(record, said):
    lists = [l.servers for l in record.lists if l.shard == said.shard and l.begin < said.time]
    return lists[-1:] == [said.servers]


@rule("D175")
def drops_need_a_takeover(ev):
    """No shard loses a copy to an OutOfSync before its takeover, unless it needs none."""
    for server, talk in tenures(ev.r):
        last, out = talk[0], set()
        for said in talk if ev.r.kind(last.shard) != NARROWED else ():
            if said.kind == "out_of_sync" and said.servers[0] in last.servers:
                if not needs_no_takeover(ev.r, server, talk[0], said):
                    ev.checked["drops_need_a_takeover"] += 1
                    out.add(said.servers[0])
            elif said.kind in WITH_A_SET:
                replaced = {s for w in ev.r.replaced if w.begin < said.time for s in w.servers}
                gone = out - set(said.servers) - replaced
                if gone and said.version > last.version and not is_newest_list(ev.r, said):
                    yield f"server {server} heard {said} at {ev.at(said.time)}, without {sorted(gone)}, though it had not taken that over"
                last, out = said, out & set(said.servers)


def hand_overs(ev, window):
    """(what was said in a drained server's tenure, the next GAINED, both in words), of the shards that no client moves."""
    gains = defaultdict(list)
    for server, talk in tenures(ev.r) if not ev.harmed(None, window.begin, window.end) else ():
        if ev.r.kind(talk[0].shard) == UNTOUCHED:
            gains[talk[0].shard].append((talk[0].token, server, talk))
    for shard, each in gains.items():
        for (_, server, talk), (_, heir, (gain, *_)) in pairwise(sorted(each, key=itemgetter(0))):
            if server in window.servers and window.begin < gain.time < window.end:
                words = f"server {heir} gained shard {shard} at {ev.at(gain.time)}, while the talk of server {server} ended with {talk[-3:]}"
                yield talk, gain, words


def first(talk, kind):
    return min((said.time for said in talk if said.kind == kind), default=inf)


def deadline(talk):
    """The soonest that the pod may move a shard which is not released."""
    asked = (said for said in talk if said.kind == "RELEASE")
    return min((said.time + said.within_s - DELIVERY_S for said in asked), default=inf)


def moved_too_soon(ev, name, after_a_late_release):
    for window in ev.r.handing_over:
        for talk, gain, words in hand_overs(ev, window):
            if (first(talk, "late_release") < gain.time) == after_a_late_release:
                ev.checked[name] += 1
                if gain.time < min(first(talk, "release"), deadline(talk)):
                    yield words


@rule("D173")
def hand_overs_ask_first(ev):
    """A drain asks the daemon for each shard. Nobody gains it before the release, or else the deadline."""
    return moved_too_soon(ev, "hand_overs_ask_first", False)


@rule("D173")
def late_releases_move_nothing(ev):
    """Nor if the daemon answers with the token of an earlier tenure."""
    return moved_too_soon(ev, "late_releases_move_nothing", True)


@rule("D173")
def releases_end_the_wait(ev):
    """Shards that are released in good time do not wait for their deadlines. The recorder may read some gains late, but not most."""
    for window in ev.r.handing_over:
        prompt = [
            (gain.time < deadline(talk), words)
            for talk, gain, words in hand_overs(ev, window)
            if first(talk, "release") + 2 * DELIVERY_S < deadline(talk)
        ]
        late = [words for is_soon, words in ev.each("releases_end_the_wait", prompt) if not is_soon]
        if 2 * len(late) > len(prompt):
            yield f"{len(late)} of {len(prompt)} released shards waited for their deadlines, as when {late[0]}"


def unheeded(record, window):
    """For each tenure that lasts through the window, and each server that it both asked for and called out of sync in it:
    what is wrong with the set at the end, or None."""
    for server, talk in tenures(record, window.end):
        changes = [s for s in talk if s.kind == "change" and s.time > window.begin]
        if not changes:
            continue
        change, since = changes[-1], [said for said in talk if said.time > window.begin]
        present = [said for said in talk if said.kind in WITH_A_SET][-1].servers
        answers = {said.kind for said in since if said.time > change.time}
        for drop in (
            s for s in since if s.kind == "out_of_sync" and s.servers[0] in change.servers
        ):
            (copy,) = drop.servers
            if not answers & {"DECIDED", "REFUSED"}:
                is_right = False
            elif drop.time < change.time:
                is_right = copy in present or "REFUSED" in answers
            else:
                is_right = copy not in present or present == (copy,) or "SKIPPED" in answers
            wrong = f"server {server} has {present} for shard {change.shard}, after {since}"
            yield None if is_right else wrong


@rule("D174")
def later_requests_count(ev):
    """Of a change that names a copy and an OutOfSync of it, the later one counts, unless the daemon is told that it does not."""
    for window in ev.r.asked_twice:
        yield from filter(None, ev.each("later_requests_count", unheeded(ev.r, window)))
