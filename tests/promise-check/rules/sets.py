"""Rules for sets and lists of candidates."""

from bisect import bisect_left
from collections import defaultdict
from itertools import chain
from math import inf

from record import NOBODY, SET_DECIDED, SET_DEPOSED, SOAK
from rules.asked import asked_by_the_pod, decided_sets, evicted_from, first_tries
from rules.evidence import newest_reads
from rules.peaks import Peaks
from rules.registry import rule
from rules.runs import runs_by_server


@rule("D245")
def set_shards_are_not_new(ev):
    """A data path may take a new shard for blank. So once a primary has set one, only a loss makes it new again."""
    called_new = defaultdict(list)
    for (shard, version), time in ev.r.called_new.items():
        called_new[shard].append((version, time))
    decided = (item for item in ev.sets if item[3][0] == SET_DECIDED)
    for call, shard, entry, _ in ev.each("set_shards_are_not_new", decided):
        for version, time in called_new[shard]:
            if version > entry[2] and not any(
                loss.group == shard % ev.r.groups and call.start < loss.end and loss.begin < time
                for loss in ev.r.losses
            ):
                yield f"shard {shard} is new in version {version} at {ev.at(time)}, though its primary set version {entry[2] + 1}"


def versions_set_twice(ev, versions):
    """A change is DECIDED again only for a rival that asks for the very same, until the next one."""
    began, askers = first_tries(ev), defaultdict(list)
    for (shard, entry), start in began.items():
        askers[shard, entry[2:]].append((start, entry))
    for call, shard, entry, (verdict, _) in ev.sets:
        # The audit repeats no request, so there a second DECIDED is no answer to a repeat.
        start = began[shard, entry] if ev.r.load == SOAK else call.start
        if verdict == SET_DECIDED and entry[2] < (known := versions.before(shard, start)):
            has_rival = any(t < start and other != entry for t, other in askers[shard, entry[2:]])
            if not (has_rival and known == entry[2] + 1):
                yield f"version {entry[2] + 1} of shard {shard} was DECIDED in {ev.name(call)}, after {known} was told"


@rule("D41")
def sets_in_order(ev):
    """Each version of a shard's set is one that was asked for, and none goes back."""
    told, lists = decided_sets(ev), {}
    versions, asked = Peaks((shard, c.end, version) for c, shard, version, _ in told), defaultdict(
        lambda: inf
    )
    for call, shard, entry, _ in ev.sets:
        asked[shard, entry[2] + 1, entry[3]] = min(call.start, asked[shard, entry[2] + 1, entry[3]])
    for shard, version, time, servers in asked_by_the_pod(ev):
        asked[shard, version, servers] = min(time, asked[shard, version, servers])
    for call, shard, version, servers in ev.each("sets_in_order", told):
        if lists.setdefault((shard, version), servers) != servers:
            yield f"shard {shard} has two sets of version {version}: {lists[shard, version]}, and {servers} in {ev.name(call)}"
        elif version and asked[shard, version, servers] > call.end:
            yield f"nobody had asked for version {version} of shard {shard} to be {servers}, as in {ev.name(call)}"
        elif call.method == "GetCandidates" and version < versions.before(shard, call.start):
            yield f"shard {shard} has version {version} in {ev.name(call)}, after {versions.before(shard, call.start)} was told"
    yield from versions_set_twice(ev, versions)


@rule("D42 D45")
def only_primaries_set(ev):
    """DECIDED says that the caller's tenure lasted at some time after its first try began."""
    began = first_tries(ev)
    for call, shard, entry, _ in ev.each(
        "only_primaries_set", (s for s in ev.sets if s[3][0] == SET_DECIDED)
    ):
        (primary, token, version, _), start = entry, began[shard, entry]
        sealed = ev.seals.known.before(shard % ev.r.groups, start)
        epochs = range(token, max(token, sealed, ev.in_force(shard, start)) + 1)
        if ended := [
            e
            for e in epochs
            if ev.primary(shard, e) not in (None, primary)
            or e > token
            and ev.failovers[shard].get(e, inf) < start
        ]:
            rival = any(s == shard and e[2:] == entry[2:] and e != entry for s, e in began)
            yield (
                f"server {primary} with token {token} was told DECIDED for version {version + 1} of shard {shard} in {ev.name(call)}, "
                f"though its tenure had ended in epoch {ended[0]}{'; a rival had asked for the same' * rival}"
            )


def read_after(ev):
    """A function from (shard, time) to the epoch in force, by the first early read that began later."""
    reads = defaultdict(list)
    for call, shard, epoch in newest_reads(ev):
        if call.flag and (shard in ev.r.narrowed or shard in ev.lists):
            reads[shard].append((call.start, epoch))
    for pairs in reads.values():
        pairs.sort()
    return lambda shard, time: (
        reads[shard][bisect_left(reads[shard], (time,)) :][:1] or [(0, inf)]
    )[0][1]


@rule("D43 D44")
def dropped_gain_nothing(ev):
    """Each epoch after the one that was in force once a set was reported goes by that set, or by a later one."""
    epoch_after, known, asked = read_after(ev), {}, defaultdict(list)
    for call, shard, version, servers in decided_sets(ev):
        if version and call.end < known.get((shard, version), (inf,))[0]:
            known[shard, version] = call.end, servers
    binding = Peaks(
        (shard, epoch_after(shard, time), version) for (shard, version), (time, _) in known.items()
    )
    for call, shard, (_, _, version, servers), _ in ev.sets:
        if known.get((shard, version + 1), (0, servers))[1] == servers:
            asked[shard].append((version + 1, call.start, servers))
    for (shard, epoch), (primary, _) in ev.value.items():
        if shard in asked and primary != NOBODY and (version := binding.before(shard, epoch)):
            ev.checked["dropped_gain_nothing"] += 1
            time = max(ev.first_told(shard, epoch), ev.settled.reached(shard % ev.r.groups, epoch))
            if primary not in known[shard, version][1] and not any(
                v > version and t < time and primary in s for v, t, s in asked[shard]
            ):
                yield f"shard {shard} has server {primary} in epoch {epoch}, outside version {version} of its set, {known[shard, version][1]}"


@rule("D43")
def stale_copies_gain_nothing(ev):
    """A shard goes only to a server of a set that can have been in force when that was decided."""
    versions = Peaks((shard, c.end, version) for c, shard, version, _ in decided_sets(ev))
    named = defaultdict(
        list
    )  # By (shard, server): when each version with it was asked for or read.
    asked = ((c, shard, entry[2] + 1, entry[3]) for c, shard, entry, _ in ev.sets)
    for call, shard, version, servers in chain(ev.listings, asked):
        for server in servers:
            named[shard, server].append((call.start, version))
    for (shard, epoch), value in ev.value.items():
        # An operator may give other lists to the shards that an act has added.
        if shard >= ev.r.shards or ev.is_given_up_by(shard % ev.r.groups, epoch):
            continue
        before, told = ev.value.get((shard, epoch - 1)), ev.told[shard, epoch]
        if ev.is_at_once(shard, epoch):
            since = min(call.start for call in ev.proposals[shard, epoch, value])
        elif before and value[0] not in (before[0], NOBODY):
            since = ev.seals.earliest_failover(shard, epoch) - ev.seals.slack_s(told)
        else:
            continue
        if version := versions.before(shard, since):
            ev.checked["stale_copies_gain_nothing"] += 1
            if not any(v >= version and t < told for t, v in named[shard, value[0]]):
                yield f"shard {shard} has {value} in epoch {epoch}, though version {version} of its set had left that out"


@rule("D44")
def coming_primaries_stay(ev):
    """No set is decided that leaves out the primary of a value decided at once for later."""
    began, decided = first_tries(ev), defaultdict(list)
    for call, shard, entry, (verdict, _) in ev.sets:
        if verdict == SET_DECIDED:
            start = began[shard, entry] if ev.r.load == SOAK else call.start
            decided[shard].append((start, call, entry[3]))
    for shard, epoch, value in ev.proposals:
        if (
            shard in decided
            and ev.value.get((shard, epoch)) == value
            and ev.is_at_once(shard, epoch)
        ):
            ev.checked["coming_primaries_stay"] += 1
            told = ev.told[shard, epoch]
            until = ev.seals.earliest_failover(shard, epoch) - ev.seals.slack_s(told)
            for start, call, servers in decided[shard]:
                if told < start and call.end < until and value[0] not in servers:
                    yield f"shard {shard} was set to {servers} in {ev.name(call)}, after {value} was decided for epoch {epoch}"


@rule("D81 D112")
def lists_bind(ev):
    """Once `tenure shards --force` has succeeded, GetCandidates gives that list or a later one, and each epoch after the one that was then
    in force goes by it. A value that was decided at once before that stands."""
    for call in (call for call in ev.r.calls if call.method == "GetCandidates"):
        for shard, row in zip(call.shards, call.rows or ()):
            if row and shard in ev.lists and ev.lists[shard][0].end < call.start:
                ev.checked["lists_bind"] += 1
                if not any(
                    row[1] == one or evicted_from(ev, one, row[1]) <= call.end
                    for one in ev.lists_between(shard, call.start, call.end)
                ):
                    yield f"shard {shard} has the list {row[1]} in {ev.name(call)}"
    epoch_after = read_after(ev)
    bounds = {
        shard: [(epoch_after(shard, x.end), x.end) for x in lists]
        for shard, lists in ev.lists.items()
    }
    for (shard, epoch), (primary, _) in ev.value.items():
        if primary != NOBODY and (ends := [t for e, t in bounds.get(shard, ()) if e < epoch]):
            ev.checked["lists_bind"] += 1
            allowed = ev.lists_between(shard, max(ends) + 1e-9, ev.first_told(shard, epoch))
            promised = ev.is_at_once(shard, epoch, max(ends))
            if not promised and not any(primary in one for one in allowed):
                yield f"shard {shard} has server {primary} in epoch {epoch}, outside its lists {allowed}"


@rule("D83 D113")
def last_copy_stays(ev):
    """No set is decided that has only servers which are removed, unless the next was asked for before they were. Nor is a server
    replaced without --force while a set has only that server."""
    changed = defaultdict(lambda: inf)  # By (shard, version): the first try at the next.
    for call, shard, (_, _, version, _), _ in ev.sets:
        changed[shard, version] = min(call.start, changed[shard, version])
    for window in ev.r.replaced:
        for _, shard, version, servers in decided_sets(ev):
            if window.servers < set(servers):  # The pod takes that server out by itself.
                changed[shard, version] = min(window.begin, changed[shard, version])
    windows = [(w, inf) for w in ev.r.removed] + [(w, w.begin) for w in ev.r.unforced]
    for window, told_by in ev.each("last_copy_stays", windows):
        for shard, version in {
            (shard, version)
            for call, shard, version, servers in decided_sets(ev)
            if version and servers and call.end < told_by and set(servers) <= window.servers
        }:
            if changed[shard, version] > window.end:
                yield f"servers {sorted(window.servers)} went by {ev.at(window.end)}, in '{window.label}', though version {version} of the set of shard {shard} has no other"


@rule("D85 D114")
def removed_gain_nothing(ev):
    """But for a value that was decided at once before."""
    removed = {server: w.end for w in reversed(ev.r.removed) for server in w.servers}
    ev.checked["removed_gain_nothing"] += len(removed)
    for (shard, epoch), (primary, _) in ev.value.items():
        if (time := removed.get(primary, inf)) < min(ev.r.tick(epoch - 1), ev.told[shard, epoch]):
            if not ev.is_at_once(shard, epoch, time):
                yield f"shard {shard} has server {primary} in epoch {epoch}, which was removed by {ev.at(time)}"


@rule("D45", only=SOAK)
def deposed_has_cause(ev):
    epoch_after, runs = read_after(ev), runs_by_server(ev)

    unserved = defaultdict(list)  # By server: the watches that may have begun a run.
    for stream in (stream for stream in ev.r.streams if stream.life):
        served = runs[stream.server][stream.life][1]
        if stream.start < served:
            # A process that is held up may read a watch only after it has been given up.
            delays = [harm.over for harm in ev.harmed(stream.server, stream.start, stream.end)]
            taken_by = min(served, max([stream.end, *delays]) + 1)
            unserved[stream.server].append((stream.life, stream.start, taken_by))

    def may_be_replaced(call):
        """Whether the process may have taken another run's first watch after this one's."""
        own = runs[call.server].get(call.life, (inf,))[0]
        return any(
            life != call.life and began < call.end and own < taken_by
            for life, began, taken_by in unserved[call.server]
        )

    for call, shard, (primary, token, _, _), _ in ev.each(
        "deposed_has_cause",
        (s for s in ev.sets if s[3][0] == SET_DEPOSED and not may_be_replaced(s[0])),
    ):
        if (last := epoch_after(shard, call.end)) < inf and not ev.harmed(
            primary, ev.r.tick(token) - 2, call.end, lambda h: h.what != "memory"
        ):
            if all(
                ev.primary(shard, e) == primary
                and (e == token or e not in ev.failovers[shard] and (shard, e) not in ev.r.renewed)
                for e in range(token, max(token, last) + 1)
            ):
                yield f"server {primary} was DEPOSED in {ev.name(call)}, though it held shard {shard} from epoch {token} through {last}"
