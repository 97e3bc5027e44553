"""Storage daemons that resign shards, with the libraries for Python and for C, on real pods."""

from local_pod import eventually
from tenure import ServeEvent
from test_serve import await_tenures, pod, start

__all__ = ["pod", "start"]  # These are fixtures.


def test_a_resigned_shard_goes_to_the_next_member_and_no_other_moves(pod, start):
    daemon = start(pod, 1)
    await_tenures(pod, daemon, 1)
    before = dict(daemon.held)
    tenure = next(iter(before.values()))
    daemon.link.resign(tenure.shard, tenure.token)
    (lost,) = eventually(lambda: daemon.told(ServeEvent.LOST), "it loses the shard")
    assert (lost.shard, lost.token) == (tenure.shard, tenure.token)
    await_tenures(pod, daemon, 1)
    assert set(daemon.held) == set(before) - {tenure.shard}
    assert pod.read(via=1).primaries[tenure.shard] == next(s for s in tenure.servers if s != 1)


def test_a_last_copy_stays_resigned_until_a_copy_is_added_or_it_is_taken_over(pod, start):
    daemon = start(pod, 1)
    await_tenures(pod, daemon, 1)
    healed, failed = list(daemon.held.values())[:2]
    for tenure in healed, failed:
        daemon.answer(daemon.link.change_set(tenure.shard, tenure.token, tenure.version, [1]))
    for tenure in healed, failed:
        daemon.link.resign(tenure.shard, tenure.token)
    daemon.link.taken_over(healed.shard, healed.token)
    # Both changes of a set are answered after the first tries, which therefore have no taker.
    for servers in [1], [1], [1, 2]:
        for shard in healed.shard, failed.shard:
            tenure = daemon.held[shard]
            id = daemon.link.change_set(shard, tenure.token, tenure.version, servers)
            if shard == healed.shard or servers == [1]:
                assert daemon.answer(id).kind == ServeEvent.DECIDED
    (lost,) = eventually(lambda: daemon.told(ServeEvent.LOST), "it loses a shard")
    assert lost.shard == failed.shard
    await_tenures(pod, daemon, 1)
    assert daemon.held[healed.shard].token == healed.token
