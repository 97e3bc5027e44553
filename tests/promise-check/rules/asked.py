"""Which sets of candidates were told, and which the pod may have asked for by itself."""

from math import inf

from record import SET_DECIDED
from rules.peaks import Peaks
from rules.serve import asked_by_out_of_sync


def decided_sets(ev):
    """(call, shard, version, servers) for each time that anyone was told of a set."""
    return ev.listings + [
        (c, shard, entry[2] + 1, entry[3])
        for c, shard, entry, row in ev.sets
        if row[0] == SET_DECIDED
    ]


def first_tries(ev):
    """By (shard, entry), when a SetCandidates first asked for that."""
    began = {}
    for call, shard, entry, _ in ev.sets:
        began.setdefault((shard, entry), call.start)
    return began


def asked_by_replace(ev):
    """(shard, version, time, servers): `tenure server replace` asks that each set of its time go on without the server."""
    versions = Peaks((shard, c.end, version) for c, shard, version, _ in decided_sets(ev))
    sets = [(shard, entry[2] + 1, call.start, entry[3]) for call, shard, entry, _ in ev.sets]
    sets += asked_by_out_of_sync(ev.r)
    for window in ev.r.replaced:
        evictions = [
            (shard, version + 1, window.begin, tuple(s for s in servers if s not in window.servers))
            for shard, version, time, servers in sets
            if time < window.end
            and version >= versions.before(shard, window.begin)
            and window.servers & set(servers)
        ]
        yield from evictions
        sets += evictions  # A later replacement may take another server out of these.


def asked_by_lists(ev):
    """Each try of `tenure shards` may raise the version, so a list may have any."""
    for _, shard, version, _ in ev.listings:
        for listed in ev.lists.get(shard, ()):
            yield shard, version, listed.begin, listed.servers


def evicted_from(ev, before, after):
    """From when on replacements may have left just these of a shard's servers."""
    gone = set(before) - set(after)
    if not gone or not after or tuple(one for one in before if one not in gone) != after:
        return inf
    return max(
        min((window.begin for window in ev.r.replaced if one in window.servers), default=inf)
        for one in gone
    )


def asked_by_replace_of_lists(ev):
    """A replacement takes its server out of lists and draws too. The record lacks the order of a draw."""
    for _, shard, version, servers in ev.listings if ev.r.replaced else ():
        drawn = ev.r.candidates.get(shard, frozenset())
        if drawn >= set(servers):
            yield shard, version, evicted_from(
                ev, (*servers, *drawn - set(servers)), servers
            ), servers
        for listed in ev.lists.get(shard, ()):
            yield shard, version, max(
                listed.begin, evicted_from(ev, listed.servers, servers)
            ), servers


def asked_by_voiding(ev):
    """A change that would add a replaced server to a version from before that raises the version, and keeps the set.

    So does one that puts other servers beside it, if it was the only copy.
    """
    if not ev.r.replaced:
        return
    sets = {(shard, version): servers for _, shard, version, servers in decided_sets(ev)}
    made = {(s, entry[2] + 1): c.start for c, s, entry, row in ev.sets if row[0] == SET_DECIDED}
    for call, shard, (_, _, version, wanted), row in ev.sets:
        had = sets.get((shard, version))
        if had is None or row[0] == SET_DECIDED:
            continue
        ends_only_copy = len(had) == 1 and len(wanted) > 1
        vouched_for = set(wanted) if ends_only_copy else set(wanted) - set(had)
        since = [w for w in ev.r.replaced if made.get((shard, version), w.begin) <= w.end]
        if any(w.begin < call.end and w.servers & vouched_for for w in since):
            yield shard, version + 1, call.start, had


def asked_by_the_pod(ev):
    return [
        *asked_by_voiding(ev),
        *asked_by_lists(ev),
        *asked_by_replace_of_lists(ev),
        *asked_by_replace(ev),
        *asked_by_out_of_sync(ev.r),
    ]
