"""Rows of the runbook's "A client says that it has stalled", staged on a real pod."""

import itertools
import re
import signal

import pytest
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually
from scrapes import firing, scrape
from test_alerts import await_alerts

EPOCH = r"(?m)^\d+ +\d+/"  # A line of `tenure watch`.


@pytest.fixture
def small(make_pod):
    return make_pod(servers=3, racks=3, replicas=3, **SLOW_TO_SUSPECT)


@pytest.fixture
def start_watch(small, spawn, tmp_path):
    """Returns a function that waits until the watch has printed some words."""

    numbers = itertools.count()

    def start():
        out = tmp_path / f"watch-{next(numbers)}"
        command = [TENURE, "watch", "--dir", small.dir, "--token", small.json["read_token"]]
        with out.open("w") as file:
            spawn(command, stdout=file, stderr=file)
        return lambda words: eventually(lambda: re.search(words, out.read_text()), words)

    return start


def alerts_while_refusing(pod, code, each_minute):
    """A scrape stands for a minute once the first server has refused so many more calls."""

    def refusals(samples):
        own = (series for series in samples if 'instance="s0"' in series and code in series)
        return sum(samples[series] for series in own)

    def next_minute():
        samples = scrape(pod)
        return refusals(samples) >= refusals(minutes[-1]) + each_minute and samples

    minutes = [scrape(pod)]
    while len(minutes) < 18:
        minutes.append(eventually(next_minute, "the client tries again"))
    return firing(minutes)


def test_a_group_that_stops_and_then_every_process(small, start_watch):
    says = start_watch()
    says(EPOCH)
    for memory in small.memories[1:]:
        memory.kill()
    says(r"stalled: no epoch of group \d+ comes")
    await_alerts(small, "TenureEpochsNotSettling")
    for memory in small.memories[1:]:
        memory.start()
    small.settles()

    says = start_watch()
    says(EPOCH)
    for process in small.processes:
        process.kill()
    says("stalled: no server answers")
    await_alerts(small, "TenurePodDown")


def test_a_token_that_is_retired(small, start_watch):
    says = start_watch()
    says(EPOCH)
    secrets = small.dir / "secrets.toml"
    secrets.write_text(secrets.read_text().replace(small.json["read_token"], "a-new-token-to-read"))
    for process in small.processes:
        process.signal(signal.SIGHUP)
    says("stalled: the token in")
    assert ("TenureStrangers", "s0") in alerts_while_refusing(small, "UNAUTHENTICATED", 7)
