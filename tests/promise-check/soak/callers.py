"""Acts in which callers are late, too many, or not allowed."""
import signal
import subprocess
import sys
from concurrent.futures import wait
from contextlib import ExitStack, suppress
from pathlib import Path
from time import monotonic as now, sleep
import grpc
import tenure
from changes import add_guest, leaders_restart, propose
from clients import pb
from stage import act
from record import DECIDED, Wait


@act()
def late_changes(s):
    """A try of a Change lies in a stalled process, is repeated elsewhere, and is followed by another change. Then the process wakes."""
    first = s.rng.sample(s.clients.founders, 3)
    (shard,), second = s.add_shards(1, first), [first[0], first[2], first[1]]

    def request(servers):
        return pb.ChangeRequest(shards={"candidates": [{"shard": shard, "servers": servers}]})

    def change(client, servers):
        def lack():
            with suppress(tenure.Error):
                return (
                    answer := client.change(request(servers))
                ).verdict != answer.DECIDED and f"a Change is not decided: {answer.reason}"
            return "a Change fails"

        return s.wait("changes_finish", lack)

    for is_raw in False, True:
        with s.clients.new_library() as client:
            stalled, call = client.ping().server, None
            if is_raw:
                s.clients.status(stalled)
                late = request(second)
                late.made_on_map = client.ping().map_version
                call = s.clients.rpc("Change", stalled).future(
                    late.SerializeToString(), None, s.clients.metadata
                )
                sleep(s.rng.choice([0, 0.0005, 0.002]))
            s.strike("pause", "process", [stalled])
            if call:
                call.cancel()
            is_staged = change(client, second) and change(client, first)
        s.revive("process", [stalled])
        sleep(2.5)
        rows = [
            row
            for server in s.some(3, 3)
            for row in s.clients.ask("GetCandidates", server, [shard])
            if row
        ]
        if is_staged:
            undone = any(list(servers) != first for _, servers in rows)
            lack = f"a late try {'that was cancelled' if is_raw else 'of the library'} made {second} the candidates of shard {shard}, after {first} was decided"
            s.record.waits.append(
                Wait("changes_happen_once", s.label, now(), now(), lack if undone else None)
            )


def set_outside_a_run(s, primary, shard):
    """With the right epoch and version, but with no life or an unknown one, at the primary's process and at another."""
    rows = s.clients.ask("Read", primary, [shard], 0, True)
    for epoch in (epoch for outcome, epoch, _ in rows if outcome == DECIDED):
        entries = [dict(shard=shard, epoch=epoch, version=0, servers=[primary])]
        for server in primary, s.rng.choice(s.clients.founders):
            for life in None, 1:
                request = pb.SetCandidatesRequest(primary=primary, life=life, entries=entries)
                reply = s.clients.unrecorded("SetCandidates", server, request)
                lack = reply and f"server {server} gave life {life} the verdict {reply.verdicts}"
                s.record.waits.append(Wait("only_runs_set", s.label, now(), now(), lack))


@act(lambda s: not s.args.keepalive)
def rival_runs(s):
    """Runs of a newcomer's storage follow each other, each with the library's default table, while its process and leaders restart."""
    guest, _, shards = add_guest(s)
    tables = []

    def begin_run(stack):
        run = len(s.record.tokens)
        s.record.tokens.append(set())
        client = stack.enter_context(s.clients.new_library())
        table = tenure.Primaries(
            client,
            primary=guest,
            on_tenure=lambda shard, owner: owner and s.record.tokens[run].add((shard, owner.token)),
        )
        tables.append(stack.enter_context(table))

    def is_current(table):
        try:
            return bool(table.owner(shards[0])) or None
        except tenure.Error as error:
            return False if error.code == grpc.StatusCode.INVALID_ARGUMENT else None

    def lack():
        wait(propose(s, shards, [guest]), 5)
        states = [is_current(table) for table in tables]
        return states != [False] * (len(tables) - 1) + [True] and f"the tables are {states}"

    with ExitStack() as stack:
        for _ in range(4):
            s.harm("restart", "daemon", [guest])
            with leaders_restart(s, [guest]):
                begin_run(stack)
                s.linger(0, 0.3)
                s.strike("kill", "process", restarting := s.rng.choice([[], [guest]]))
                s.revive("process", restarting)
            s.wait("old_runs_end", lack)
            set_outside_a_run(s, guest, shards[0])
    s.harm("remove", "server", [guest])
    s.pod.removed.add(guest)
    s.command("server remove", guest, nobody_fills=True)
    s.dismiss([guest])


@act()
def flood(s):
    """Readers and strangers ask far too much of a leader and of another process, and epochs must go on."""
    s.harm("flood", "server", ())
    kinds = s.rng.sample(
        ["reads", "statuses", "watches", "cancelled watches", "refused calls", "strangers"], 2
    )
    print(f"{'':12}{' and '.join(kinds)}", flush=True)
    targets = s.group().leader, s.rng.choice(s.pod.servers)
    children = [
        subprocess.Popen(
            [
                sys.executable,
                "-B",
                Path(__file__).with_name("flood.py"),
                s.pod.work,
                str(server),
                kind,
                str(s.clients.current()),
                "6",
            ]
        )
        for server, kind in zip(targets, kinds)
    ]
    try:
        sleep(2)
        s.demand(steady=False)
    finally:
        for child in children:
            with suppress(subprocess.TimeoutExpired):
                child.wait(8)
            child.kill()
            child.wait()


@act(lambda s: s.args.tls)
def new_authority(s):
    """Every process learns of a second authority, and then forgets it. Neither reload moves a shard or ends a call."""
    key, pem = s.pod.work / "other.key", s.pod.work / "other.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=other -days 1"
    subprocess.run([*make.split(), "-keyout", key, "-out", pem], check=True, capture_output=True)
    text = (file := s.pod.dir / "ca.pem").read_text()
    for more in pem.read_text(), "":
        (new := file.with_suffix(".new")).write_text(text + more)
        new.replace(file)
        for server in s.pod.servers:
            s.pod.signal(("process", server), signal.SIGHUP)
        s.linger(1, 2)


@act()
def keys(s):
    """Every process reloads its keys, which moves no shard. Each call then needs its role, as before."""
    for server in s.pod.servers:
        s.pod.signal(("process", server), signal.SIGHUP)
    s.linger()
    tokens = [None, s.pod.description["read_token"], s.pod.description["write_token"]]
    needs = {
        "Read": 1,
        "GetCandidates": 1,
        "Status": 1,
        "Begin": 1,
        "GetShard": 1,
        "TryPaths": 1,
        "Propose": 2,
        "SetCandidates": 2,
        "Change": 3,
        "Recover": 3,
        "Vouch": 3,
        "Rebalance": 3,
        "CreateShard": 3,
        "DeleteShard": 3,
        "Describe": 3,
        "ReadLog": 3,
    }
    for method, role in needs.items():
        for token in ["admin-" + "0" * 32, *tokens[:role]]:
            try:
                s.clients.rpc(method, s.rng.choice(s.pod.servers))(
                    b"",
                    10,
                    [("authorization", f"Bearer {token}")] * bool(token),
                    wait_for_ready=True,
                )
                code = "OK"
            except grpc.RpcError as error:
                code = error.code().name
            is_refused = code in ("UNAUTHENTICATED", "PERMISSION_DENIED")
            s.record.waits.append(
                Wait(
                    "roles_hold",
                    s.label,
                    now(),
                    now(),
                    None if is_refused else f"{method} with token {str(token)[:5]} gives {code}",
                )
            )
