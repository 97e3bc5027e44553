"""Which epoch to propose for, by a fresh status."""

from collections.abc import Sequence

from . import tenure_pb2 as pb

_TIME_TO_PROPOSE_NS = 100_000_000  # So that a proposal reaches its leader before the tick.
_MAX_TICKS_AHEAD = 64  # One that is further away is unavailable.
_MOST_EPOCHS_TO_PROPOSE = 50
# A group that has had no leader for longer than both is down, and no proposal is in time for it.
_LEAST_WAIT_FOR_LEADER_S = 1.0
_TIMEOUTS_TO_WAIT_FOR_LEADER = 2


def coming_epoch_in(pod: pb.StatusResponse, shard: int | None) -> int:
    epoch_ns = pod.epoch_ms * 1_000_000
    age_ns, is_ahead = _age_of(pod, shard)
    margin_ns = min(_TIME_TO_PROPOSE_NS, _MOST_EPOCHS_TO_PROPOSE * epoch_ns)
    # The time of a log that is ahead moves in steps, and the next may come at any moment.
    by_time = max(age_ns + margin_ns, 0) // epoch_ns + (2 if is_ahead else 1)
    taken = (
        max(_given_up_through(pod, id), pod.groups[id].last_birth) for id in _groups(pod, shard)
    )
    return int(max([by_time, *(epoch + 1 for epoch in taken)]))


def is_too_soon_to_propose(pod: pb.StatusResponse, shard: int | None) -> bool:
    """Just after a recovery or a restore, the first epoch that was not given up is too far away."""
    epoch_ns = pod.epoch_ms * 1_000_000
    return any(
        _given_up_through(pod, group)
        >= max(_age_of(pod, group)[0], 0) // epoch_ns + _MAX_TICKS_AHEAD
        for group in _groups(pod, shard)
    )


def patience_for_leader_s(pod: pb.StatusResponse, shard: int | None) -> float:
    """Only a leader knows how far its log has come. Without a shard, any group's leader will do."""
    if not pod.groups or any(pod.groups[group].led for group in _groups(pod, shard)):
        return 0.0
    timeout_s: float = pod.timeout_us / 1e6
    return max(_LEAST_WAIT_FOR_LEADER_S, _TIMEOUTS_TO_WAIT_FOR_LEADER * timeout_s)


def _groups(pod: pb.StatusResponse, shard: int | None) -> Sequence[int]:
    return range(len(pod.groups)) if shard is None else [shard % len(pod.groups)]


def _given_up_through(pod: pb.StatusResponse, id: int) -> int:
    """The last epoch that a recovery or a restore gave up, until the group seals another. Or 0."""
    group: pb.StatusResponse.Group = pod.groups[id]
    return group.settled_epoch if group.led and not group.sealed and not group.ahead_ms else 0


def _age_of(pod: pb.StatusResponse, shard: int | None) -> tuple[int, bool]:
    """Of the time by which the shard's epochs tick, and whether that is a log's which is ahead."""
    group = None if shard is None else pod.groups[shard % len(pod.groups)]
    if group is None or not group.led:
        is_ahead = pod.pod_time_unix_ns > pod.memories_time_unix_ns
        return pod.pod_time_unix_ns - pod.genesis_unix_ns, is_ahead
    if group.ahead_ms:
        return group.settled_epoch * pod.epoch_ms * 1_000_000, True
    time_ns = group.time_unix_ns or pod.memories_time_unix_ns - group.behind_ms * 1_000_000
    return time_ns - pod.genesis_unix_ns, False
