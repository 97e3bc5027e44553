"""Rules for the runs of a server's storage, which must share no token."""

from collections import defaultdict
from math import inf

from record import SET_DEPOSED, SET_UNAVAILABLE
from rules.registry import rule


@rule("D23")
def runs_share_nothing(ev):
    first = {}
    for stream in (stream for stream in ev.r.streams if stream.life):
        for _, _, group, epoch, _ in ev.each("runs_share_nothing", stream.news):
            if (
                other := first.setdefault((stream.server, group, epoch), stream)
            ).life != stream.life:
                yield f"group {group} epoch {epoch} is in {ev.name(other)} and in {ev.name(stream)}"


@rule("D23")
def tables_share_no_token(ev):
    """Each run's tokens for a shard are above those of every run before it."""
    highest = {}
    for run, tokens in enumerate(ev.r.tokens):
        for shard, token in ev.each("tables_share_no_token", tokens):
            if token <= highest.get(shard, 0):
                yield f"run {run} has token {token} for shard {shard}, and an earlier one had {highest[shard]}"
        for shard, token in tokens:
            highest[shard] = max(token, highest.get(shard, 0))


@rule("D23")
def served_tokens(ev):
    """Serve gives each token once, to one run, and only to the server that the instance names."""
    first = {}
    for number, run in enumerate(ev.r.served):
        for shard, token in ev.each("served_tokens", run.tokens):
            gain = f"run {number} ({run.language}) of server {run.server} gained token {token} of shard {shard}"
            if (shard, token) in first:
                yield f"{gain}, as run {first[shard, token]} had"
            if ev.value.get((shard, token), (run.server,))[0] != run.server:
                yield f"{gain}, whose value is {ev.value[shard, token]}"
            first[shard, token] = number


def ends_process(harm):
    return harm.how in ("kill", "power") and harm.what != "memory"


def runs_by_server(ev):
    """By server and life: when the run's first watch began, and when one first had news, or inf."""
    runs = defaultdict(dict)
    for stream in (stream for stream in ev.r.streams if stream.life):
        began, served = runs[stream.server].get(stream.life, (inf, inf))
        news = stream.news[0][0] if stream.news else inf
        runs[stream.server][stream.life] = min(began, stream.start), min(served, news)
    return runs


@rule("D24 D45")
def replaced_runs_set_nothing(ev):
    """A run is told nothing but DEPOSED once a newer has been served, whatever epoch it names."""
    runs = runs_by_server(ev)
    for call, _, _, (verdict, _) in ev.sets:
        own = runs[call.server].get(call.life, (inf, inf))[1]
        if newer := [
            t for began, t in runs[call.server].values() if own < began and t < call.start
        ]:
            ev.checked["replaced_runs_set_nothing"] += 1
            if verdict not in (None, SET_DEPOSED, SET_UNAVAILABLE):
                restarted = ev.harmed(call.server, own, call.end, ends_process)
                yield f"{'restart: ' * bool(restarted)}{ev.name(call)} had verdict {verdict}, though a newer run had begun at {ev.at(min(newer))}"


@rule("D24 D45")
def runs_are_remembered(ev):
    """A run that has been served is told to begin again only if its process has ended since."""
    runs = runs_by_server(ev)
    for call in ev.each("runs_are_remembered", (call for call in ev.r.calls if call.life)):
        began, served = runs[call.server].get(call.life, (inf, inf))
        if (
            call.error == "DATA_LOSS"
            and served < call.start
            and not ev.harmed(call.server, began, call.end, ends_process)
        ):
            yield f"{ev.name(call)} was told DATA_LOSS, though its run was served at {ev.at(served)}"


@rule("D24 D37")
def old_runs_end(ev):
    began = {}  # By (server, life): when the first watch that had news began, and when it had it.
    for stream in sorted(
        (stream for stream in ev.r.streams if stream.life and stream.news),
        key=lambda stream: stream.start,
    ):
        ev.checked["old_runs_end"] += 1
        _, own = began.setdefault((stream.server, stream.life), (stream.start, stream.news[0][0]))
        if newer := [
            time
            for (server, _), (start, time) in began.items()
            if server == stream.server and own < start and time < stream.start
        ]:
            restarted = ev.harmed(stream.server, own, stream.end, ends_process)
            yield f"{'restart: ' * bool(restarted)}{ev.name(stream)} was served, though a newer run had begun at {ev.at(newer[0])}"
