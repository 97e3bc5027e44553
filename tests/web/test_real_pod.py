"""The page, served by a real pod while its servers die."""

import re

import tenure_pb2 as pb
from local_pod import LONG_EPOCHS, SLOW_TO_SUSPECT, eventually


def open_page(page, pod, server=0):
    page.open(pod.json["servers"][server]["http"], pod.json["read_token"])
    eventually(lambda: page.text("#verdict") == "Every group is settling", "the page shows health")


def epoch_shown(page):
    return int(page.text("#epoch b").replace(",", "").replace("–", "0"))


def test_shows_a_healthy_pod_and_loads_nothing_from_elsewhere(page, pod):
    open_page(page, pod)
    assert len(page.texts(".rack")) == 5
    assert len(page.texts(".server .process")) == len(page.texts(".server .memory")) == 5
    eventually(lambda: page.texts(".server .memory") == ["4/8"] * 5, "accessors show")
    eventually(
        lambda: page.servers_with(".leads") == sorted({g.leader for g in pod.status().groups}),
        "leaders show",
    )
    assert page.text("#chart text.limit") == "100 ms"
    eventually(
        lambda: max(page.each("#chart .slowest", "e.points.length"), default=0) > 2,
        "settle times are drawn",
    )

    loaded = page.driver.execute_script("return performance.getEntries().map(e => e.name)")
    hosts = {match[1] for name in loaded if (match := re.match(r"\w+://([^/]+)", name))}
    assert pod.json["servers"][0]["http"] in hosts
    assert hosts <= {server["http"] for server in pod.json["servers"]}


def test_stays_up_while_all_but_one_process_die(page, make_pod):
    pod = make_pod(servers=10, replicas=3)
    open_page(page, pod)
    survivor = 9
    # One is paused, so that a request to it hangs where the others are refused.
    pod.processes[0].pause()
    for process in pod.processes[1:survivor]:
        process.kill()

    verdict = "Every group is settling, with 9 of 10 processes down"
    eventually(lambda: page.text("#verdict") == verdict, "the page shows the fault")
    assert page.text("#source a") == f"server {survivor}"
    eventually(lambda: page.servers_with(".process.down") == list(range(9)), "the dead show")
    eventually(lambda: page.servers_with(".memory.down") == [], "their memories show as up")
    eventually(lambda: page.servers_with(".rescues") == [survivor], "the rescuer shows")
    other_cell = 1 - pod.shape.servers[survivor].cell
    rescue = rf"Server 9 rescued \d groups? of cell {other_cell} from"
    eventually(lambda: re.search(rescue, page.text("#timeline")), "the timeline has the rescue")
    later = pod.epoch_now() + 3
    eventually(lambda: epoch_shown(page) >= later, "epochs go on")


def test_says_so_when_no_server_answers_and_recovers(page, pod):
    open_page(page, pod)
    for process in pod.processes:
        process.kill()
    eventually(lambda: page.text("#verdict").startswith("No server answers"), "it gives warning")
    pod.processes[3].start()
    eventually(lambda: page.text("#source a") == "server 3", "it finds the server that is back")


def test_says_which_groups_are_degraded_or_refusing_and_why(page, pod):
    open_page(page, pod)
    pod.memories[4].kill()
    eventually(
        lambda: "groups 0-4: not every memory is whole (group 0: memory 4 "
        in page.text("#troubles"),
        "it is degraded",
    )
    eventually(lambda: page.servers_with(".down") == [4], "the memory shows as down")

    pod.memories[3].kill()
    pod.memories[2].kill()
    eventually(lambda: page.text("#verdict").startswith("5 groups refusing"), "it refuses")
    eventually(
        lambda: f"groups 0-4: no majority of memories (group 0: {pod.status().groups[0].trouble})"
        in page.text("#troubles"),
        "the reason shows",
    )
    assert page.texts("#chart .refusing")


def test_shows_the_history_of_a_shard(page, pod):
    open_page(page, pod)
    shard = 17
    page.type("#shard", shard)
    [(before, _)] = pod.settles([shard])
    after = (before + 1) % 5
    epoch, _ = pod.move([shard], after)

    def shows_the_move():
        bars = "\n".join(page.each("#tenures li", "e.title"))
        return re.search(rf"to {epoch - 1}: server \d\nEpochs {epoch} to \d+: server {after}", bars)

    eventually(shows_the_move, "the move shows")


def test_asks_for_a_token(page, pod):
    page.open(pod.json["servers"][0]["http"], "wrong")
    eventually(lambda: page.element("#sign-in").is_displayed(), "it asks")
    assert not page.texts(".server")
    page.type("#token", pod.json["read_token"] + "\n")
    eventually(lambda: len(page.texts(".server")) == 5, "the pod shows")


def test_shows_a_failover_ahead_of_its_tick(page, make_pod):
    pod = make_pod(**LONG_EPOCHS)
    before = pod.read()
    victim = before.primaries[0]
    open_page(page, pod, server=(victim + 1) % 5)
    eventually(lambda: page.texts("#tenures li"), "the history of shard 0 shows")
    assert not page.texts("#tenures .early")

    pod.processes[victim].kill()
    early = rf"Epoch {before.epochs[0] + 1}: server (?!{victim})\d, by a failover"
    eventually(
        lambda: re.match(early, "".join(page.each("#tenures .early", "e.title"))), "it shows"
    )

    def shards_in_timeline():
        return sum(map(int, re.findall(r"(\d+) shards? failed over", page.text("#timeline b"))))

    eventually(lambda: shards_in_timeline() == list(before.primaries).count(victim), "all count")


def test_says_who_was_declared_dead_even_before_it_was_opened(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.processes[4].kill()
    pod.processes[3].pause()
    eventually(lambda: {3, 4} <= {v.server for v in pod.status().verdicts if v.run}, "they die")
    pod.processes[3].resume()
    page.open(pod.json["servers"][0]["http"], pod.json["read_token"])
    for line in (
        r"Server 4: exited by the verdict of server [0-3]",
        r"Server 3: silent for \d+ ms by the verdict of server [0-2]; alive after all: .* [\d.]+ s",
    ):
        eventually(lambda: re.search(line, page.text("#deaths")), line)


def test_shows_each_servers_primaries_and_the_shards_with_none(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0-29=4", "30-199=2")
    open_page(page, pod)
    held = ["0 shards", "0 shards", "170 shards", "0 shards", "30 shards"]
    eventually(lambda: page.texts(".server .primaries") == held, "primaries show")
    pod.processes[4].kill()
    eventually(lambda: page.text("#verdict").startswith("30 shards without a primary"), "it warns")
    assert page.text("#without-primary b") == "30"


def test_shows_a_storage_daemon_that_is_late(page, make_pod):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)

    def call(server, ttl_ms):
        request = pb.KeepAliveRequest(server=server, life=1, ttl_ms=ttl_ms)
        next(pod.call("KeepAlive", iter([request]), via=server))

    for server in pod.servers:
        call(server, 60_000)
    open_page(page, pod)
    call(3, 10)
    verdict = "Every group is settling, with 1 daemon down"
    eventually(lambda: page.text("#verdict") == verdict, "the page shows the fault")
    assert page.texts("#server-3 .primaries.down") == ["daemon late"]
    assert page.text("#daemons b") == "4"
    eventually(lambda: "Server 3: daemon late" in page.text("#deaths"), "the verdict shows")
