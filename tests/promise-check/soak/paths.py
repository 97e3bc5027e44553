"""An act in which processes are asked to try their paths to each other."""
from time import monotonic as now
from clients import pb
from stage import act
from record import Trial

Broken = pb.TryPathsResponse.Broken
TO_A_PROCESS = "MESSAGES", "DATAGRAMS"


def try_paths(s, expected):
    """At three servers. `expected` gives the (server, kind) of each path that is broken from one of them."""
    request = pb.TryPathsRequest(servers=[*s.pod.servers, max(s.pod.entries) + 1])

    def lack(server):
        begin = now()
        if (reply := s.clients.unrecorded("TryPaths", server, request)) is None:
            return f"server {server} tries no paths"
        broken = pb.TryPathsResponse.FromString(reply).broken
        named = {(path.server, Broken.Kind.Name(path.kind)) for path in broken}
        s.record.trials.append(Trial(server, begin, now(), expected(server), named))

    for server in s.rng.choices(s.pod.live(), k=3):
        s.wait("good_paths_pass", lambda: lack(server))


@act()
def broken_paths(s):
    """Paths are tried in a pod that is well, then with some programs dead or paused, and then across a cut."""
    try_paths(s, lambda _: set())

    processes, memories = s.some(1, len(s.pod.servers) - 1), s.minorities()
    s.strike(s.rng.choice(["kill", "pause"]), "process", processes)
    s.strike(s.rng.choice(["kill", "pause"]), "memory", memories)
    down = {(server, kind) for server in processes for kind in TO_A_PROCESS}
    try_paths(s, lambda _: down | {(server, "MEMORY") for server in memories})
    s.recover()

    side, links = s.some(1, len(s.pod.servers) - 1), s.rng.choice(["messages", "memory"])
    s.cut(side, links)
    try_paths(
        s,
        lambda caller: {
            (server, kind)
            for server in s.pod.servers
            for kind in (TO_A_PROCESS if links == "messages" else ["MEMORY"])
            if (server in side) != (caller in side)
        },
    )
