"""With --serve, every server's storage daemon calls Serve on bare gRPC, by the four rules of docs/api.md, and keeps its sets."""
import queue
import threading
from time import monotonic as now
import grpc
from changes import leaders_restart
from clients import pb
from stage import act
from pod import until
from record import NARROWED, SET_DECIDED, Call, Harm, Said, Served, Window
from rules.serve import unheeded


class Daemon:
    """One run. While it is among the clients' `hung` it neither sends nor takes anything."""

    def __init__(self, clients, server, ttl_s):
        self.clients, self.server, self.ttl_s, self.rng = clients, server, ttl_s, clients.rng
        self.held, self.asked = {}, {}  # By shard: its last event, and its open (id, Call).
        self.released = []  # Tenures that are over, for which it now and then speaks again.
        self.resume, self.last_id, self.error = b"", 0, None
        self.lock, self.outbox, self.rpc = threading.Lock(), queue.SimpleQueue(), None
        # A first run drops copies from every shard. It keeps to one server's, so that the shards
        # can still fail over, and some stay at version 0 for the runs that must leave them alone.
        self.only_drops = None
        if all(run.server != server for run in clients.record.served):
            self.only_drops = self.rng.choice([one for one in clients.founders if one != server])
        self.served = Served(server, "Python")
        clients.record.served.append(self.served)
        for pause, step in (0.02, self.call), (0.1, self.speak):
            threading.Thread(target=clients.repeat, args=(pause, step), daemon=True).start()

    def is_awake(self):
        return not self.error and self not in self.clients.hung

    def call(self):
        if not self.is_awake():
            return
        with self.lock:
            self.outbox = queue.SimpleQueue()
            hello = dict(server=self.server, ttl_ms=round(self.ttl_s * 1000))
            self.send(hello=hello | dict(resume=self.resume, last_id=self.last_id))
        self.rpc = self.clients.channel(self.server).stream_stream(
            "/tenure.v1.Tenure/Serve", None, pb.ServeResponse.FromString
        )(self.requests(self.outbox), None, self.clients.metadata)
        try:
            for response in self.rpc:
                while self in self.clients.hung and not self.clients.stopping.wait(0.02):
                    pass
                with self.lock:
                    for event in response.events:
                        self.take(event)
                    self.resume = response.resume
        except grpc.RpcError:
            if self.rpc.code() == grpc.StatusCode.INVALID_ARGUMENT:
                details = self.rpc.details()
                self.error = "INVALID_ARGUMENT" if "a newer run" in details else details
        self.outbox.put(None)

    def requests(self, outbox):
        """A daemon that the busy recorder keeps silent for its whole time has failed, and the record must say so."""
        last_taken = now()
        for request in iter(outbox.get, None):
            taken = now()
            yield request
            if (sent := now()) - last_taken > self.ttl_s:
                silence = Harm("silent", "daemon", frozenset([self.server]), last_taken, sent, sent)
                self.clients.record.harms.append(silence)
            last_taken = taken

    def send(self, **fields):
        self.outbox.put(pb.ServeRequest(**fields).SerializeToString())

    def ask(self, **fields):
        self.last_id += 1
        self.send(id=self.last_id, **fields)

    def take(self, event):
        kind, shard = pb.ServeEvent.Kind.Name(event.kind), event.shard
        if kind in ("DEAD", "ALIVE"):
            return kind == "DEAD" and self.clients.keeps_sets and self.drop(event.server)
        said = Said(now(), kind, shard, event.token, event.version, tuple(event.servers))
        said.within_s, said.homes = event.within_ms / 1000, tuple(event.homes)
        self.served.talk.append(said)
        if kind in ("GAINED", "CHANGED") and self.clients.record.kind(shard) != NARROWED:
            self.clients.heard_sets[shard] = set(said.servers)
        if kind == "LOST_ALL":
            self.held.clear()
        elif kind == "LOST":
            self.released = self.released[-20:] + [self.held.pop(shard, said)]
        elif kind == "RELEASE":
            if self.rng.random() < 0.8 and self.held.pop(shard, None):
                self.served.released.add((shard, event.token))
                self.served.talk.append(Said(now(), "release", shard, event.token))
                tenure = [dict(shard=shard, token=event.token)]
                # An operator's added copy waits for a takeover too.
                self.ask(taken_over=tenure * (event.server == self.server), releases=tenure)
            elif shard in self.held and self.rng.random() < 0.7:
                self.release_late(said)
        elif kind == "GAINED":
            self.served.tokens.append((shard, event.token))
            self.held[shard] = said
            self.asked.pop(shard, None)
        elif shard in self.held:
            self.held[shard] = said
        if kind in ("DECIDED", "REFUSED") and self.asked.get(shard, (0,))[0] == event.id:
            call = self.asked.pop(shard)[1]
            call.end, call.rows = (
                now(),
                [(SET_DECIDED, event.version)] * (kind == "DECIDED") or None,
            )

    def release_late(self, asked):
        """Answers a RELEASE with its last token of that shard, or else with the epoch before this tenure."""
        tokens = (t for shard, t in self.served.tokens if shard == asked.shard and t < asked.token)
        if token := max(tokens, default=asked.token - 1):
            self.served.talk.append(Said(now(), "late_release", asked.shard, token))
            self.ask(releases=[dict(shard=asked.shard, token=token)])

    def speak(self):
        if not self.is_awake():
            return
        with self.lock:
            self.send()
            kept = self.kept() if self.clients.keeps_sets else []
            if (choice := self.rng.random()) < 0.4 and kept:
                self.change(self.rng.choice(kept), self.any_set())
            elif choice < 0.5 and kept:
                self.drop(self.rng.choice(self.rng.choice(kept).servers or [self.server]))
            elif choice > 0.9 and self.released:
                old = self.rng.choice(self.released)
                self.ask(releases=[dict(shard=old.shard, token=old.token)])

    def any_set(self):
        servers = self.clients.some(self.clients.founders, 4)
        if self.rng.random() < 0.9 and self.server in set(self.clients.founders) - set(servers):
            servers.append(self.server)
        return servers

    def set(self, shard, servers):
        with self.lock:
            if shard in self.held:
                self.change(self.held[shard], servers)

    def ask_twice(self, copy, drops_first):
        """Puts a copy in every set and calls it out of sync, with no wait for an answer in between."""
        copy = copy if self.only_drops is None else self.only_drops
        with self.lock:
            if drops_first:
                self.drop(copy)
            for tenure in self.kept():
                self.change(tenure, [self.server, copy])
            if not drops_first:
                self.drop(copy)

    def change(self, tenure, servers):
        clients, shard = self.clients, tenure.shard
        entry = self.server, tenure.token, tenure.version, tuple(servers)
        lost = clients.doubts.get(shard % clients.record.groups, 0)
        # The rules for sets judge it as they do a call of the library.
        call = Call("SetCandidates", None, now(), (shard,), asked=(entry,), deadline=10)
        call.losses = (lost,) * bool(lost)
        clients.record.calls.append(call)
        self.served.talk.append(Said(now(), "change", shard, *entry[1:]))
        fields = dict(shard=shard, token=tenure.token, version=tenure.version, servers=servers)
        self.ask(changes=[fields | dict(lost_through=lost)])
        self.asked[shard] = self.last_id, call

    def drop(self, server):
        """It takes over only the NARROWED shards, so the others must stay as they are: but see `needs_no_takeover`."""
        if self.only_drops not in (None, server):
            return
        self.served.talk.append(Said(now(), "out_of_sync", servers=(server,)))
        kept = [dict(shard=s.shard, token=s.token) for s in self.kept()]
        self.ask(taken_over=kept, out_of_sync=[dict(server=server)])

    def kept(self):
        return [s for s in self.held.values() if self.clients.record.kind(s.shard) == NARROWED]

    def leave(self):
        self.error = "it has left"
        self.send(leaving=True)


@act(lambda s: s.args.serve)
def broken_streams(s):
    """Streams break again and again while a drain hands shards over, and leaders die."""
    drained = s.rng.choice(s.clients.founders)
    s.harm("break", "daemon", s.pod.servers)
    s.harm("drain", "server", [drained])
    drain = s.pod.spawn("server drain", drained, "--force")
    with leaders_restart(s):
        for _ in range(40):
            if rpc := s.clients.daemons[s.rng.choice([drained, *s.some(2, 2)])].rpc:
                rpc.cancel()
            s.linger(0, 0.15)
    drain.communicate()
    s.command("server undrain", drained)


@act(lambda s: s.args.serve and s.record.early_failover)
def hand_overs(s):
    """The server with the most shards is drained, and nothing else fails."""
    drained = max(s.clients.founders, key=lambda server: len(s.clients.daemons[server].held))
    s.harm("drain", "server", [drained])
    window = Window(s.label, now(), s.all_groups, frozenset([drained]))
    s.record.handing_over.append(window)
    s.command("server drain", drained, "--force")
    window.end = now()
    s.command("server undrain", drained)


@act(lambda s: s.args.serve)
def lists_reach_daemons(s):
    """An operator turns the list of a shard round while leaders die. The daemon that holds it must hear of each order."""
    servers = s.rng.sample(s.clients.founders, 3)
    keeps_sets, s.clients.keeps_sets = s.clients.keeps_sets, False
    (shard,) = s.add_shards(1, servers)

    def lack():
        held = [daemon.held.get(shard) for daemon in s.clients.daemons.values()]
        heard = [list(said.homes) for said in held if said]
        return heard != [servers] and f"shard {shard} has the list {servers}, and daemons {heard}"

    for _ in range(3):
        servers.append(servers.pop(0))
        with leaders_restart(s, servers):
            s.command("shards", f"{shard}={','.join(map(str, servers))}")
        s.wait("daemons_hear_of_lists", lack)
    s.clients.keeps_sets = keeps_sets


@act(lambda s: s.args.serve)
def requests_in_order(s):
    """Every daemon asks for a copy and drops it, in either order. Then it is silent: see `later_requests_count`."""
    keeps_sets, s.clients.keeps_sets = s.clients.keeps_sets, False
    for _ in range(4):
        s.linger(0.5, 1)
        window = Window(s.label, now(), s.all_groups)
        for server in s.clients.founders:
            copy = s.rng.choice([other for other in s.clients.founders if other != server])
            s.clients.daemons[server].ask_twice(copy, s.rng.random() < 0.5)
        s.linger(0.5, 1)  # A set that is right for a moment has time to go wrong.

        def lack():
            window.end = now()
            return any(unheeded(s.record, window))

        until(lack, s.args.patience, 0.5)
        s.record.asked_twice.append(window)
    s.clients.keeps_sets = keeps_sets
