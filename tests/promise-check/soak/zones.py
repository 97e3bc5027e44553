"""Acts for a pod of three or more zones."""
from collections import Counter
from stage import act


def zones_of(s):
    return {server.id: server.zone for server in s.status.servers if server.id in s.pod.servers}


def majority_in_a_zone(s):
    status = s.clients.status(s.clients.rng.choice(s.pod.live()))
    if not status:
        return "no Status"
    logs = {f"group {group.id}": group.memories for group in status.groups}
    for name, memories in (logs | {"the pod map": status.map_log.memories}).items():
        for zone, count in Counter(status.servers[id].zone for id in memories).items():
            if 2 * count > len(memories):
                return f"{name} has most of {list(memories)} in zone {zone}"


@act(lambda s: len(set(zones_of(s).values())) >= 3)
def feed_dies(s):
    """A zone loses its processes and memories together, at times for longer than the pod waits for a memory."""
    zones = zones_of(s)
    lost = s.rng.choice(sorted(set(zones.values())))
    s.strike(s.rng.choice(["kill", "pause"]), "server", [id for id in zones if zones[id] == lost])
    s.demand()
    s.linger(*s.rng.choice([(0.5, 1.5), (5, 7)]))
    s.wait("no_zone_has_a_majority", lambda: majority_in_a_zone(s))
