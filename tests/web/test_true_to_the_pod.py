"""The page says what `tenure status` says, and nothing that is not so."""

import re
import signal
import time

import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from test_real_pod import open_page


def shows(page, selector, pattern):
    eventually(lambda: re.search(pattern, page.text(selector)), f"{selector} shows {pattern}")


def test_follows_shards_that_are_created_and_deleted(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    open_page(page, pod)
    total = len(pod.shards)
    made = pod.call("CreateShard", pb.CreateShardRequest(request_id=1, servers=[3], one_zone=True))
    assert made.exists and made.shard >= total
    pod.cli("shards", f"{made.shard // 10}=1")
    page.type("#shard", made.shard)
    shows(page, "#without-primary", f"of {total + 1}$")

    def newest():
        return "".join(page.each("#tenures li:not(.early)", "e.title")[-1:])

    eventually(lambda: newest().endswith("server 3"), "its own history shows")
    assert not page.texts("#tenures .bad")

    tenure("shard", "delete", made.shard, "--born", made.born, "--dir", pod.dir)
    shows(page, "#without-primary", f"0 of {total}$")
    eventually(lambda: newest().endswith("no shard"), "it shows as deleted")

    assert not page.texts("#tenures .bad")

    for text, answer in (10**6, "No shard has this number"), ("1.5", "Type a shard's number"):
        page.type("#shard", text)
        shows(page, "#shard-now", answer)
        assert not page.texts("#tenures li")


def test_counts_no_group_as_settling_that_waits_out_lost_epochs(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    open_page(page, pod)
    for program in pod.programs():
        program.kill()
    for memory in pod.memories[:3]:
        memory.wipe()
    for program in pod.programs():
        program.start()
    shows(page, "#verdict", f"No leader answers for {len(pod.shards)} shards")
    shows(page, "#without-primary.bad", f"{len(pod.shards)} unknown")

    far = pod.epoch_now() + 500
    recover = "recover", "--after-epoch", far, "--map-is-newest", 5

    def is_recovered():
        pod.cli(*recover, check=False)
        pod.cli(*recover, "--confirm", check=False)
        return all(group.settled_epoch >= far for group in pod.status().groups)

    eventually(is_recovered, "every group is recovered")
    page.driver.refresh()
    shows(page, "#groups", "of 5")
    settling, epoch = page.text("#groups b"), page.text("#epoch b")
    has_resumed = any(group.sealed for group in pod.status().groups)
    assert has_resumed or (settling, epoch) == ("0", "–")


def test_shows_an_announced_restart_and_no_failover(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    leaders = {group.leader for group in pod.status().groups}
    victim = max(set(pod.servers) - leaders - {0})
    held = list(pod.read().primaries).count(victim)
    open_page(page, pod)
    tenure("restart", "begin", "--dir", pod.dir)
    shows(page, "#verdict", "with a restart announced")
    failed_over = sum(group.shards_failed_over for group in pod.status().groups)
    pod.processes[victim].kill()
    shows(page, "#verdict", f"^{held} shards waiting for a restart")
    assert page.text(f"#server-{victim} .process") == "restarting"

    pod.processes[victim].start()
    tenure("restart", "end", "--dir", pod.dir)
    pod.settles()
    assert list(pod.read().primaries).count(victim) == held
    assert sum(group.shards_failed_over for group in pod.status().groups) <= failed_over
    assert "failed over" not in page.text("#timeline")


def test_shows_a_drained_server_and_a_memory_that_hangs(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    open_page(page, pod)
    tenure("server", "drain", 3, "--dir", pod.dir)
    shows(page, "#server-3 .primaries", "^drained$")
    shows(page, "#verdict", "1 server drained")

    pod.cli("fault", "hang", "--what", "memory", "--pick", "ids:4")
    try:
        shows(page, "#server-4 .memory.down", "memory hangs")
    finally:
        pod.cli("fault", "undo")


def test_asks_for_a_token_whenever_the_pod_refuses_its_own(page, pod):
    old, new = pod.json["read_token"], "another-token-of-this-pod"

    def replace(before, after):
        for secrets in pod.dir.rglob("secrets.toml"):
            secrets.write_text(secrets.read_text().replace(before, after))
        for process in pod.processes:
            process.signal(signal.SIGHUP)

    def state():
        return page.each("body", "e.dataset.state")

    open_page(page, pod)
    replace(old, new)
    eventually(lambda: state() == ["locked"], "it asks")
    replace(new, old)
    eventually(lambda: state() == ["live"], "it finds that its token is good again")


@pytest.mark.parametrize("form", ["\u201c{}\u201d", "{:x<9000}"], ids=["quoted", "long"])
def test_refuses_a_token_that_no_browser_can_send(page, pod, form):
    page.open(pod.json["servers"][0]["http"], form.format(pod.json["read_token"]))
    shows(page, "#verdict", "The pod refused that token")
    assert page.element("#sign-in").is_displayed()


def test_says_that_the_dead_have_started_again(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    open_page(page, pod)
    pod.processes[4].kill()
    shows(page, "#deaths .bad", "Server 4: exited .* still dead")
    pod.processes[4].start()
    shows(page, "#deaths .warn", "Server 4: exited .*; started ")


def test_a_process_dates_a_death_before_its_own_start_by_the_last_sign(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    for process in pod.processes:
        process.kill()
    all_dead = time.time_ns()
    time.sleep(1)
    pod.processes[1].start()

    def exits():
        verdicts = pod.status(via=1).verdicts
        return [verdict for verdict in verdicts if verdict.run and verdict.reason == verdict.EXITED]

    eventually(exits, "it finds the others dead")
    assert [verdict for verdict in exits() if verdict.unix_ns > all_dead + 10**9] == []
