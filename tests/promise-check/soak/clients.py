"""Clients that judge nothing and record everything: raw gRPC to any server, dead or alive, and both shipped libraries."""
import itertools
import json
import random
import threading
import traceback
from collections import defaultdict
from concurrent.futures import Future, wait, FIRST_COMPLETED
from contextlib import suppress
from pathlib import Path
from time import monotonic as now, sleep, time
import grpc
import tenure
from tenure import tenure_pb2 as pb
from cpp_tables import CppTables
from record import DECIDED, HOT, NARROWED, NOBODY, SET_DECIDED, SOAK, Call, Look, Stream
from recorder import Recorder, record_of

OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 50),
    ("grpc.min_reconnect_backoff_ms", 1000),
    ("grpc.max_reconnect_backoff_ms", 100),
]
REPLIES = dict(
    Propose=pb.Answers,
    Read=pb.Answers,
    GetCandidates=pb.GetCandidatesResponse,
    SetCandidates=pb.SetCandidatesResponse,
)
MOST_OPEN_CALLS = 400
DAEMON_TTL_S = 1.5


def authority(description):
    return Path(description["ca_file"]).read_bytes() if description.get("ca_file") else None


def connect(description, address):
    if pem := authority(description):
        return grpc.secure_channel(address, grpc.ssl_channel_credentials(pem), OPTIONS)
    return grpc.insecure_channel(address, OPTIONS)


class Clients:
    def __init__(self, pod, args, daemons=True):
        self.pod, self.args, self.rng = pod, args, random.Random(f"clients {args.seed}")
        self.metadata = [("authorization", f"Bearer {pod.description['token']}")]
        self.channels, self.open, self.watching, self.threads, self.errors = {}, {}, {}, [], []
        self.stopping, self.tags = threading.Event(), itertools.count(
            2**31 - 5000
        )  # On both sides of the sign bit.
        self.founders, self.tables, self.daemons, self.hung, self.commands, self.at_once = (
            list(pod.servers),
            {},
            {},
            set(),
            {},
            set(),
        )
        self.heard_sets = {}  # By shard, the last that a daemon on Serve was told.
        self.keeps_sets = True
        status = next(filter(None, (self.status(s) for s in pod.servers * 20)))
        self.record = record_of(
            status,
            status.genesis_unix_ns / 1e9 - time() + now(),
            SOAK,
            early_failover="tick" not in " ".join(args.flags),
            servers=len(pod.servers),
            min_copies=int(dict(flag.split("=") for flag in args.flags).get("--min-copies", 2)),
        )
        self.recorder, self.total = Recorder(pb, self.record, now), status.shards
        self.doubts, self.newest = self.recorder.doubts, self.recorder.newest
        self.of_kind = [
            [s for s in range(self.total) if self.record.kind(s) == kind] for kind in range(4)
        ]
        self.record.narrowed = set(self.of_kind[NARROWED])
        self.runs = defaultdict(list)  # By server, the newest last.
        self.beginning = defaultdict(threading.Lock)
        self.library, self.cpp_tables = self.new_library(), None
        for server in pod.servers if args.keepalive and daemons else ():
            self.new_daemon(server)

    def new_library(self):
        pod = self.pod
        return tenure.Client(
            [pod.entries[s]["grpc"] for s in pod.servers],
            token=pod.description["token"],
            ca_pem=authority(pod.description),
            timeout=10,
        )

    def start(self):
        record, rng = self.record, self.rng
        record.candidates = {
            s: frozenset(c) for s, c in enumerate(self.library.candidates(range(self.total)))
        }
        self.owners = rng.sample(self.founders, 3)  # Their storage follows its own shards.
        self.tables = {
            "all": tenure.Primaries(self.library),
            f"of {self.owners[0]}": tenure.Primaries(
                self.library, primary=self.owners[0], exclusive=False
            ),
        }
        self.cpp_tables = CppTables(self.pod)
        jobs = [(0.04, self.duel)] * 2 + [
            (0.008, self.browse),
            (0.03, self.narrow),
            (0.05, self.narrow),
            (0.2, self.survey),
            (0, self.measure_lag),
            (0.1, self.use_library),
            (0.05, self.look),
            (0, self.follow_by_library),
            (0, self.follow_by_command, None),
            (0, self.follow_by_command, self.owners[0]),
        ]
        jobs += [
            (0.02, self.watch, {}, style) for style in ("all", "all", "own", "own", "odd", "odd")
        ]
        jobs += [
            (0.02, self.be_storage, server, self.runs[server])
            for server in self.owners[1:]
            if not self.args.examples
        ] * 2 + [(0.01, self.churn)]
        for job in jobs:
            self.threads.append(threading.Thread(target=self.repeat, args=job, daemon=True))
            self.threads[-1].start()

    def repeat(self, pause, step, *args):
        try:
            while not self.stopping.wait(pause):
                step(*args)
        except Exception:
            self.errors.append(traceback.format_exc())

    def stop(self):
        self.stopping.set()
        for rpc in list(self.watching.values()):
            rpc[1].cancel()
        for child in self.commands:
            child.kill()
        for thread in self.threads:
            thread.join(15)

    def close(self):
        self.stop()
        self.hung.update(self.daemons.values())
        for table in self.tables.values():
            table.close()
        self.library.close()
        if self.cpp_tables:
            self.cpp_tables.finish(self.record)

    # Single calls.

    def channel(self, server, fresh=False):
        if fresh or server not in self.channels:
            self.channels[server] = connect(self.pod.description, self.pod.entries[server]["grpc"])
        return self.channels[server]

    def rpc(self, method, server):
        return self.channel(server).unary_unary(
            f"/tenure.v1.Tenure/{method}",
            None,
            method in REPLIES and REPLIES[method].FromString or None,
        )

    def unrecorded(self, method, server, request):
        with suppress(grpc.RpcError):
            return self.rpc(method, server)(request.SerializeToString(), 5, self.metadata)

    def send(
        self,
        method,
        server,
        shards,
        epoch=0,
        flag=False,
        asked=(),
        deadline=None,
        wait_for_ready=False,
        life=None,
    ):
        """Returns a Future of the Call."""
        call, done = (
            Call(
                method, server, now(), tuple(shards), epoch, flag, tuple(asked), deadline, life=life
            ),
            Future(),
        )
        if deadline is None and len(self.open) > MOST_OPEN_CALLS:
            call.deadline = 1
        self.record.calls.append(call)
        self.note_at_once(call)
        losses = [self.doubts.get(shard % self.record.groups, 0) for shard in call.shards]
        call.losses = tuple(losses) * any(losses)
        request = self.recorder.request_of(call)
        self.open[id(call)] = rpc = self.rpc(method, server).future(
            request.SerializeToString(), call.deadline, self.metadata, wait_for_ready=wait_for_ready
        )

        def finish(rpc):
            end = now()
            if rpc.code() == grpc.StatusCode.OK:
                self.recorder.note_reply(call, rpc.result())
            else:
                call.error = rpc.code().name
            call.pushback = "grpc-retry-pushback-ms" in dict(rpc.trailing_metadata() or ())
            call.end = end
            del self.open[id(call)]
            done.set_result(call)

        rpc.add_done_callback(finish)
        return done

    def note_at_once(self, call):
        self.at_once.update((call.epoch, value) for value in call.asked if call.flag)

    def ask(self, method, server, shards, *args, deadline=3, **more):
        """The rows, or none."""
        done, _ = wait([self.send(method, server, shards, *args, deadline=deadline, **more)], 20)
        return done and done.pop().result().rows or []

    def status(self, server):
        rpc = self.channel(server).unary_unary(
            "/tenure.v1.Tenure/Status", None, pb.StatusResponse.FromString
        )
        with suppress(grpc.RpcError):
            return rpc(b"", 2, self.metadata, wait_for_ready=server in self.pod.live())

    # Choices.

    def server(self):
        return self.rng.choice(self.rng.random() < 0.9 and self.pod.live() or self.pod.servers)

    def current(self):
        return max(self.record.epoch_at(now()), *self.newest)

    def deadline(self):
        return self.rng.choice([None, None, None, 0.5, 0.05])

    def values(self, shards, sure=False):
        """Mostly live candidates; now and then any server, which may be dead or no candidate."""
        live, rng = set(self.serving()), self.rng
        return [
            (
                rng.choice(
                    sorted(
                        (sure or rng.random() < 0.9)
                        and live & (self.heard_sets.get(s) or self.record.candidates[s] or live)
                        or self.founders
                    )
                ),
                next(self.tags),
            )
            for s in shards
        ]

    def serving(self):
        """The servers that may be primaries, as far as the faults go."""
        return [
            s
            for s in self.pod.live()
            if not self.args.keepalive or s in self.daemons and self.daemons[s] not in self.hung
        ]

    def some(self, shards, most):
        return self.rng.sample(shards, min(len(shards), self.rng.randint(1, most)))

    # The load.

    def duel(self):
        """Two rivals propose; one repeats itself elsewhere; a fourth client reads as soon as one is answered."""
        rng = self.rng
        epoch = max(
            1,
            self.current()
            + rng.choice([1] * 10 + [2, 2, 3, 4, 5, 6, 10, 0, 0, -3, -80, 64, 65, 66, 67, 90]),
        )
        shards = self.some(self.of_kind[HOT], 8) + self.some(self.of_kind[NARROWED], 1) * (
            rng.random() < 0.3
        )
        rivals = [(shards, epoch, rng.random() < 0.5, self.values(shards)) for _ in range(2)]
        calls = [
            self.send("Propose", self.server(), *rival, deadline=self.deadline())
            for rival in rivals
        ]
        wait(calls, rng.choice([0, 0.1]), FIRST_COMPLETED)
        self.send("Propose", self.server(), *rivals[0], deadline=self.deadline())
        self.send("Read", self.server(), shards, epoch, deadline=self.deadline())

    def browse(self, server=None, **how):
        current, rng = self.current(), self.rng
        epoch = rng.choice(
            [
                0,
                0,
                0,
                current,
                current + 1,
                current + rng.randint(2, 70),
                rng.randint(1, current),
                rng.randint(1, current),
            ]
        )
        return self.send(
            "Read",
            self.server() if server is None else server,
            self.some(range(self.total), rng.choice([1, 8, 40])),
            epoch,
            not epoch and rng.random() < 0.6,
            **(how or dict(deadline=self.deadline())),
        )

    def set(self, shard, entry):
        """In a run of the entry's primary, and so at its process. Now and then that run has been replaced."""
        if self.args.examples:  # A run of its own would end theirs.
            return []
        server = entry[0]
        runs = self.runs[server]
        with self.beginning[server]:
            if server not in self.owners[1:] and (not runs or runs[-1].get("forgotten")):
                runs.append(run := dict(life=self.rng.getrandbits(63) + 1))
                stream = Stream(
                    server, now(), (shard % self.record.groups,), 0, {}, server, True, run["life"]
                )
                self.stream(stream, 2 * self.record.epoch_s)
                run.update(served=bool(stream.news), forgotten=not stream.news)
        if not (served := [run for run in runs if run.get("served")]):
            return []
        run = self.rng.choice(served[-3:]) if self.rng.random() < 0.15 else served[-1]
        sent = self.send(
            "SetCandidates", server, [shard], asked=[entry], deadline=1, life=run["life"]
        )
        if not wait([sent], 20).done:
            return []
        run["forgotten"] = sent.result().error == "DATA_LOSS"
        return sent.result().rows or []

    def narrow(self):
        """Acts as a shard's primary that keeps its set. Now and then it has been deposed, or is slow, or repeats itself."""
        rng = self.rng
        shard = rng.choice(self.of_kind[NARROWED][:12])
        read, listed = self.send("Read", self.server(), [shard], 0, True, deadline=1), self.send(
            "GetCandidates", self.server(), [shard], deadline=1
        )
        ((outcome, epoch, (primary, _)),) = read.result().rows or [(0, 0, (0, 0))]
        if (
            not self.keeps_sets
            or outcome != DECIDED
            or primary == NOBODY
            or not (listing := (listed.result().rows or [None])[0])
        ):
            return
        servers = self.some(self.founders, 4)
        if rng.random() < 0.8 and primary in self.founders and primary not in servers:
            servers.insert(rng.randint(0, len(servers)), primary)
        entry = primary, epoch, listing[0], tuple(servers)
        sleep(rng.choice([0, 0, 0, 0.3]))
        for _ in range(rng.choice([1, 1, 2])):
            self.set(shard, entry)
        self.send("Read", self.server(), [shard], 0, True, deadline=1)
        self.send(
            "GetCandidates", self.server(), self.of_kind[NARROWED][:12], deadline=self.deadline()
        )
        old = rng.randint(
            max(1, epoch - 30), epoch
        )  # The same change, or another, comes with an old token.
        for outcome, _, (former, _) in (
            self.ask("Read", self.server(), [shard], old, deadline=1) if rng.random() < 0.5 else ()
        ):
            if outcome == DECIDED and former != NOBODY:
                change = rng.choice([entry[2:], (entry[2] + 1, tuple(self.some(self.founders, 4)))])
                self.set(shard, (rng.choice([former, primary]), old, *change))

    def churn(self):
        """Reorders one set as fast as it can, so that group 0 writes a checkpoint every few seconds."""
        shard, server = 6 * self.record.groups, self.server()
        for (outcome, epoch, (primary, _)), listing in zip(
            self.ask("Read", server, [shard], 0, True, deadline=1),
            self.ask("GetCandidates", server, [shard], deadline=1),
        ):
            for version in (
                range(listing[0], listing[0] + 20)
                if outcome == DECIDED and listing and primary != NOBODY
                else ()
            ):
                entry = (
                    primary,
                    epoch,
                    version,
                    tuple(self.rng.sample(self.founders, min(16, len(self.founders)))),
                )
                if (
                    self.stopping.wait(0.003)
                    or not self.keeps_sets
                    or self.set(shard, entry) != [(SET_DECIDED, version + 1)]
                ):
                    break

    def survey(self):
        if status := self.status(server := self.server()):
            self.recorder.note_status(server, status)

    def measure_lag(self):
        """The recorder's threads take turns in one interpreter. This excuses nothing, but may explain a breach."""
        begin = now()
        sleep(0.01)
        if now() - begin > 0.05:
            self.record.lags.append((begin, now()))

    def stream(self, stream, seconds):
        """Follows one Watch until it ends, or for so long."""
        request = self.recorder.watch_request(stream, self.rng.choice([0, 100]))
        rpc = self.channel(stream.server).unary_stream(
            "/tenure.v1.Tenure/Watch", None, pb.WatchResponse.FromString
        )(request.SerializeToString(), None, self.metadata)
        self.watching[id(stream)] = stream, rpc
        (timer := threading.Timer(0 if self.stopping.is_set() else seconds, rpc.cancel)).start()
        try:
            for response in rpc:
                self.recorder.note_response(stream, response)
        except grpc.RpcError:
            pass
        timer.cancel()
        del self.watching[id(stream)]
        stream.end, stream.ending = now(), rpc.code().name
        # One with a life may have ended the last run, though its process died before any news.
        if stream.news or stream.life or stream.ending != "UNAVAILABLE":
            self.record.streams.append(stream)

    def watch(self, state, style):
        """all: everything, resumed. own: a server's shards at its own process, resumed elsewhere now and then. odd: anything."""
        rng, groups = self.rng, tuple(range(self.record.groups))
        if style == "odd":
            start = rng.choice(
                [
                    0,
                    0,
                    max(1, self.current() - rng.randint(0, 60)),
                    self.current() + rng.choice([3, 66]),
                ]
            )
            return self.stream(
                Stream(
                    self.server(),
                    now(),
                    tuple(self.some(groups, 6)),
                    start,
                    {},
                    rng.choice([None, NOBODY, *self.some(self.pod.servers, 2)]),
                    rng.random() < 0.5,
                ),
                rng.uniform(0.1, 3),
            )
        primary = state.setdefault("primary", rng.choice(self.founders) if style == "own" else None)
        server = primary if primary in self.pod.live() and rng.random() < 0.7 else self.server()
        stream = Stream(server, now(), groups, 0, dict(state.setdefault("last", {})), primary, True)
        self.stream(stream, rng.choice([0.3, 2, 8, 40]))
        state["last"].update(stream.last)
        if stream.ending == "DATA_LOSS":
            state["last"] = {}

    def be_storage(self, server, runs):
        """Runs of a server's storage, each with its `life`. An old one only hung, and may wake. Each does as the libraries do."""
        rng = self.rng
        if not runs or rng.random() < 0.15 and runs[-1]["last"] or runs[-1].get("ended"):
            runs.append(dict(life=rng.getrandbits(63) + 1, last={}, busy=threading.Lock()))
        if not (run := rng.choice(runs[-3:]) if rng.random() < 0.25 else runs[-1])["busy"].acquire(
            blocking=False
        ):
            return sleep(0.2)
        stream = Stream(
            server,
            now(),
            tuple(range(self.record.groups)),
            0,
            dict(run["last"]),
            server,
            True,
            run["life"],
        )
        self.stream(stream, rng.choice([0.1, 0.5, 1.5]) + self.record.epoch_s * rng.randint(0, 2))
        run["last"].update(stream.last)
        run["served"] = run.get("served") or bool(stream.news)
        if stream.ending == "DATA_LOSS":
            run["last"] = {}
        run["ended"] = stream.ending == "INVALID_ARGUMENT"
        if not run["ended"]:
            run["busy"].release()

    # The shipped library.

    def by_library(self, method, shards, epoch=0, flag=False, asked=()):
        call = Call(method, None, now(), tuple(shards), epoch, flag, tuple(asked), 10)
        self.record.calls.append(call)
        self.note_at_once(call)
        try:
            answers = (
                self.library.read(shards, epoch=epoch, early=flag)
                if method == "Read"
                else self.library.propose(
                    epoch, {s: tenure.Value(*v) for s, v in zip(shards, asked)}, at_once=flag
                )
            )
            call.rows = [(a.outcome.value, a.epoch, tuple(a.value or (0, 0))) for a in answers]
        except tenure.Error as error:
            call.error = error.code.name
        call.end = now()
        return call.rows or []

    def use_library(self):
        with suppress(tenure.Error):
            start, epoch = now(), self.library.coming_epoch()
            self.record.comings.append((start, now(), epoch))
            shards = self.some(self.of_kind[HOT], 4)
            self.by_library("Propose", shards, epoch, self.rng.random() < 0.5, self.values(shards))
            self.by_library("Read", self.some(range(self.total), 20), 0, self.rng.random() < 0.5)

    def follow_by_library(self):
        self.record.streams.append(
            stream := Stream(None, now(), tuple(range(self.record.groups)), early=True)
        )
        with self.library.watch(early=True, patience=1) as watch:
            while not self.stopping.is_set():
                try:
                    news = next(watch)
                    self.recorder.hear(
                        stream,
                        isinstance(news, tenure.Failover),
                        news.group,
                        news.epoch,
                        {s: tuple(v) for s, v in news.values.items()},
                    )
                except tenure.Stalled:
                    pass
                except tenure.Error as error:
                    stream.end, stream.ending = now(), error.code.name
                    return sleep(1)

    def follow_by_command(self, primary):
        """`tenure watch` is the C++ library's watch."""
        self.record.streams.append(
            stream := Stream(
                None, now(), tuple(range(self.record.groups)), primary=primary, early=True
            )
        )
        child = self.pod.spawn(
            "watch", "--json", "--early", *[f"--primary={primary}"] * (primary is not None)
        )
        self.commands[child], complaint = stream, ""
        for line in child.stdout:
            if not line.startswith("{"):
                complaint = line.strip()
            elif line.endswith("\n") and not line.startswith(
                ('{"grpc_code":', '{"error":')
            ):  # Follows a complaint.
                news = (message := json.loads(line)).get("failover", message)
                self.recorder.hear(
                    stream,
                    "failover" in message,
                    news["group"],
                    news["epoch"],
                    dict(zip(news["shards"], zip(news["primaries"], news["tags"]))),
                )
        child.wait()
        if not self.stopping.is_set():
            stream.end, stream.ending = now(), f"exit code {child.returncode}: {complaint}"
            sleep(1)

    def look(self):
        for name, table in self.tables.items():
            for shard in self.some(range(self.total), 60):
                with suppress(tenure.Error):
                    if owner := (before := now()) and table.owner(shard):
                        self.record.looks.append(
                            Look(
                                name,
                                before,
                                shard,
                                (owner.primary, owner.tag),
                                owner.epoch,
                                owner.since,
                            )
                        )

    def new_daemon(self, server):
        if self.args.examples:
            kind = self.args.serve.Daemon if self.args.serve else self.args.examples.Example
            self.daemons[server] = kind(self, server, DAEMON_TTL_S)
            return
        box = []
        box.append(
            self.library.keep_alive(
                server,
                ttl=DAEMON_TTL_S,
                address=self.pod.entries[server]["grpc"],
                is_healthy=lambda: not box or box[0] not in self.hung,
            )
        )
        self.daemons[server] = box[0]
