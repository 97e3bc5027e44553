"""A primary that does not serve, as the gauges, the shipped alerts and doctor show it."""

import itertools
import re

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually
from scrapes import firing, scrape, total
from test_malformed_serve import SERVER, change, pod, serve
from test_runbook import doctor_says

__all__ = ["pod", "serve"]  # These are fixtures.

NOT_TAKEN_OVER = "TenureShardsNotTakenOver", f"s{SERVER}"
RESIGNED = "TenureShardsResigned", ""


def alerts_once(pod, not_taken_over, resigned):
    """Those of the two that fire if the gauges keep these values."""

    def scrape_then():
        samples = scrape(pod)
        gauges = [
            total(samples, f"tenure_shards_{name}") for name in ("not_taken_over", "resigned")
        ]
        return gauges == [not_taken_over, resigned] and samples

    samples = eventually(scrape_then, f"{not_taken_over} await a takeover, {resigned} are resigned")
    return firing([samples] * 4) & {NOT_TAKEN_OVER, RESIGNED}


def tenure_of(held):
    return {"shard": held.shard, "token": held.token}


def test_a_shard_is_reported_until_its_primary_serves_it_or_another_can(pod, serve):
    requests, events = serve()
    ids = itertools.count(1)
    gains = (event for event in events if event.kind == event.GAINED)
    held = [next(gains) for _ in range(list(pod.read().primaries).count(SERVER))]
    stuck, with_record, *without_record = held
    assert alerts_once(pod, len(held), 0) == {NOT_TAKEN_OVER}
    doctor_says(
        pod, rf"critical +server 1: the storage daemon has not taken over {len(held)} shards"
    )

    requests.put(
        pb.ServeRequest(
            id=next(ids),
            changes=[change(with_record, [SERVER])],
            taken_over=map(tenure_of, without_record),
        )
    )
    assert alerts_once(pod, 1, 0) == {NOT_TAKEN_OVER}
    doctor_says(pod, rf"has not taken over shard {stuck.shard}\n")

    # Only the first has another member.
    requests.put(pb.ServeRequest(id=next(ids), resignations=map(tenure_of, [stuck, with_record])))
    assert alerts_once(pod, 0, 1) == {RESIGNED}
    report = pod.cli("doctor", check=False).stdout
    assert re.match(
        rf"critical .* has resigned and still holds shard {with_record.shard}\n", report
    )

    requests.put(pb.ServeRequest(id=next(ids), taken_over=[tenure_of(with_record)]))
    assert alerts_once(pod, 0, 0) == set()
    assert "storage daemon" not in pod.cli("doctor", check=False).stdout


def test_the_stand_in_daemon_reports_its_takeovers(make_pod, spawn):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)
    for id in pod.servers:
        spawn([TENURE, "serve", id, "--dir", pod.dir, "--ttl-ms", 60_000])
    eventually(lambda: min(pod.read().primaries) >= 0, "every shard has a primary")
    overdue = pod.epoch_now() + 7000 // pod.shape.epoch_ms
    eventually(lambda: pod.epoch_now() > overdue, "the time for a takeover has passed")
    eventually(lambda: pod.cli("doctor", check=False).returncode == 0, "doctor is content")
