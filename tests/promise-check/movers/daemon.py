"""One run of a storage daemon that follows docs/data-path-rules.md. A shard's data is a list of writes, to which clients append.

It brings each set to its homes, deletes the copies that are left over, and resigns while its disk is sick.
A run of release 0.5.0 knows no homes: it keeps those of homes.json, and takes each shard over with a record.
"""
import asyncio
import json
import os
import sys
import traceback
from pathlib import Path
import tenure
from wire import Peers, digest, listen, noter, notes_in

SET_FIELDS = "version", "lost_through", "in_doubt", "born", "is_new"
BLANK = [0, 0]


class Copies:
    """The disk is a file of notes. A stamp is [token, version], and a write is [token, its id]."""

    def __init__(self, path):
        self.run, self.copies = os.getpid(), {}
        for note in notes_in(path) if path.exists() else ():
            self.apply(**note)
        for copy in self.copies.values():
            copy["has_run_all_along"] = False
        self.note = noter(path)

    def of(self, shard):
        blank = dict(fence=0, stamp=BLANK, writes=[], has_run_all_along=False)
        return self.copies.setdefault(shard, blank)

    def apply(self, shard, token, version=None, first=0, writes=(), kind=None, **_):
        copy = self.of(shard)
        if kind == "erase":
            copy.update(stamp=BLANK, writes=[], has_run_all_along=False)
        copy["fence"] = token
        if version is not None:
            copy["writes"][first:] = writes
            copy.update(stamp=[token, version], has_run_all_along=True)

    def fence(self, shard, token):
        if token < self.of(shard)["fence"]:
            return None
        self.note("fence", shard=shard, token=token)
        self.apply(shard, token)
        return self.of(shard) | dict(run=self.run)

    def erase(self, shard, token, version):
        copy = self.of(shard)
        if token >= copy["fence"] and BLANK != copy["stamp"] < [token, version]:
            self.note("erase", shard=shard, token=token)
            self.apply(shard, token, kind="erase")

    def put(self, run, **put):
        copy = self.of(put["shard"])
        if run != self.run or put["token"] < copy["fence"]:
            return False
        asked = [put["token"], put["version"]], put["first"] + len(put["writes"])
        had = copy["stamp"], len(copy["writes"])
        if asked < had or put["first"] > had[1]:
            return False
        if asked != had or not copy["has_run_all_along"]:
            self.note("put", **put)
            self.apply(**put)
        return True


def last_write(copy):
    return (copy["writes"][-1][0] if copy["writes"] else 0), len(copy["writes"])


class Tenure:
    def __init__(self, daemon, event):
        self.daemon, self.shard, self.token = daemon, event.shard, event.token
        self.tidied, self.has_resigned = None, False
        self.verdicts, self.lock, self.news = {}, asyncio.Lock(), asyncio.Event()
        self.runs, self.writes, self.stamped, self.adding = {}, None, None, None
        self.is_over = self.is_to_be_released = False
        self.take(event)
        self.task = asyncio.create_task(self.keep())

    def take(self, event):
        self.set, self.servers = event, list(event.servers)
        self.homes = (
            list(event.homes) if self.daemon.knows_homes else self.daemon.homes[str(self.shard)]
        )
        if self.adding and event.version > self.adding[1]:
            self.adding = None
        self.runs = {s: run for s, run in self.runs.items() if s in self.targets()}
        self.news.set()

    def end(self):
        self.is_over = True
        self.news.set()

    def targets(self):
        return self.servers + ([self.adding[0]] if self.adding else [])

    async def wait(self, seconds):
        self.news.clear()
        try:
            await asyncio.wait_for(self.news.wait(), seconds)
        except asyncio.TimeoutError:
            pass

    async def change(self, servers, version):
        """Whether it was decided."""
        if self.is_over:
            return False
        asked = dict(shard=self.shard, token=self.token, version=version, servers=servers)
        self.daemon.note("change", **asked)
        number = self.daemon.change_set(**asked, lost_through=self.set.lost_through)
        self.daemon.unanswered[self] = asked
        while number not in self.verdicts and not self.is_over:
            await self.wait(5)
        del self.daemon.unanswered[self]
        return self.verdicts.pop(number, None) == "DECIDED"

    async def ask_all(self, requests):
        calls = (self.daemon.peers.call(s, **request) for s, request in requests.items())
        return {s: reply for s, reply in zip(requests, await asyncio.gather(*calls)) if reply}

    async def fence(self, servers):
        request = dict(op="fence", shard=self.shard, token=self.token)
        return await self.ask_all(dict.fromkeys(servers, request))

    def put(self, run, version, writes, first):
        fields = dict(shard=self.shard, token=self.token, version=version, run=run)
        return dict(op="put", first=first, writes=writes[first:], **fields)

    async def take_over(self):
        began, members = self.set, self.servers
        copies = await self.fence(members)
        sound = {s: c for s, c in copies.items() if c["has_run_all_along"] and not began.in_doubt}
        if self.set.version != began.version:
            return
        if sound:
            newest = max(map(last_write, sound.values()))
            kept = [s for s in sound if last_write(sound[s]) == newest]
        elif not (kept := await self.find_newest(began, copies)):
            return
        self.runs = {s: copies[s]["run"] for s in kept}
        is_new = began.is_new or not began.version
        if sound and kept == members and self.daemon.keeps_sets and not is_new:
            self.daemon.taken_over(self)
        elif not await self.change(kept, began.version):
            return
        self.runs = {s: copies[s]["run"] for s in kept if s in self.servers}
        self.writes = copies[kept[0]]["writes"]

    async def find_newest(self, began, copies):
        """Rule 5. It adds the homes' answers to `copies`."""
        if set(began.servers) - set(copies):
            return None
        stamps = [copy["stamp"] for copy in copies.values()]
        is_recent = any(v == began.version and token > began.lost_through for token, v in stamps)
        is_new = self.daemon.knows_homes and (began.is_new or not began.version)
        if began.in_doubt or not (is_recent or is_new):
            everyone = set(self.daemon.in_service())
            copies |= await self.fence(everyone - set(copies))
            if everyone - set(copies):
                return None
        best = max(copies, key=lambda s: (copies[s]["stamp"], last_write(copies[s])))
        self.daemon.note("none_had_run_all_along", shard=self.shard, stamp=copies[best]["stamp"])
        if copies[best]["stamp"] != BLANK:
            return [best]
        if began.version and not began.is_new:
            return None
        puts = {s: self.put(copies[s]["run"], began.version, [], 0) for s in began.servers}
        return list(await self.ask_all(puts))

    async def sync(self, first=None):
        """Returns True once every copy that may be in the set has the stamp and the writes. It drops those that fail."""
        while not self.is_over and self.writes is not None:
            version, targets = self.set.version, self.targets()
            first = len(self.writes) if first is None else first
            runs = {s: self.runs[s] for s in targets if s in self.runs}
            good = await self.ask_all(
                {s: self.put(run, version, self.writes, first) for s, run in runs.items()}
            )
            if version != self.set.version:
                continue
            if len(good) == len(targets):
                self.stamped = version
                return True
            if not (left := [s for s in self.servers if s in good]):
                self.writes = None
                break
            await self.wait(0.4)  # The pod has its chance to drop them first.
            if version == self.set.version:
                await self.change(left, version)
        return False

    async def add(self, server):
        version = self.set.version
        copy = (await self.fence([server])).get(server)
        if not copy or not await self.sync() or version != self.set.version:
            return
        if await asyncio.to_thread(self.daemon.version_of, self.shard) != version:
            return
        filled = await self.ask_all({server: self.put(copy["run"], version, self.writes, 0)})
        if filled and version == self.set.version:
            self.adding, self.runs[server] = (server, version), copy["run"]
            await self.change(self.in_order(self.targets()), version)

    def in_order(self, servers):
        return sorted(servers, key=lambda s: self.homes.index(s) if s in self.homes else 99)

    def missing(self):
        return [s for s in self.homes if s not in {*self.servers, *self.daemon.dead}]

    async def tidy(self):
        self.tidied = version = self.set.version
        request = dict(op="erase", shard=self.shard, token=self.token, version=version)
        others = set(self.daemon.in_service()) - set(self.servers) - self.daemon.dead
        await self.ask_all(dict.fromkeys(others, request))

    async def step(self):
        """Says whether there was anything to do."""
        if self.is_to_be_released:
            self.daemon.note("release", shard=self.shard, token=self.token)
            self.daemon.link.release(self.shard, self.token)
            self.end()
        elif self.daemon.is_sick():
            self.writes = None
            if self.has_resigned:
                return False
            self.has_resigned = True
            self.daemon.note("resign", shard=self.shard, token=self.token)
            self.daemon.link.resign(self.shard, self.token)
        elif self.has_resigned:
            await self.take_over()
            if self.writes is not None:
                self.has_resigned = False
                self.daemon.taken_over(self)
        elif self.writes is None:
            await self.take_over()
        elif self.stamped != self.set.version or self.adding:
            await self.sync()
        elif missing := self.missing():
            for server in missing:
                if self.writes is not None and not self.adding and server not in self.servers:
                    await self.add(server)
        elif not self.daemon.knows_homes or not self.homes:
            return False
        elif set(self.homes) < set(self.servers):
            await self.change(self.homes, self.set.version)
        elif set(self.homes) == set(self.servers) and self.tidied != self.set.version:
            await self.tidy()
        else:
            return False
        return True

    async def keep(self):
        try:
            while not self.is_over:
                async with self.lock:
                    was_busy = await self.step()
                await (asyncio.sleep(0.1) if was_busy else self.wait(1))
        except Exception:
            self.daemon.note("bug", text=traceback.format_exc())

    async def serve(self, write):
        async with self.lock:
            if self.is_over or self.writes is None or len(self.servers) < self.daemon.min_copies:
                return None
            first = len(self.writes)
            self.writes += [[self.token, write]] * (write is not None)
            if await self.sync(first) and len(self.servers) >= self.daemon.min_copies:
                return dict(count=len(self.writes), digest=digest([w for _, w in self.writes]))
            return None


class Daemon:
    def __init__(self, work, server, address, library, keeps_sets, drops_the_dead, min_copies, ttl):
        self.work, self.keeps_sets, self.drops_the_dead = work, keeps_sets, drops_the_dead
        self.server, self.min_copies, self.knows_homes = server, min_copies, library != "0.5.0"
        self.homes = json.loads((work / "homes.json").read_text())
        self.note = noter(work / f"runs/{server}-{os.getpid()}")
        self.note("begin", server=server, library=library, keeps_sets=keeps_sets)
        self.copies, self.peers = Copies(work / f"{server}.disk"), Peers(work)
        self.held, self.dead, self.unanswered = {}, set(), {}
        self.client = tenure.Client.for_dir(work / "pod", timeout=1)
        more = dict(keeps_sets=keeps_sets) if self.knows_homes else {}
        self.link = self.client.serve(server, ttl=ttl, address=address, **more)
        self.change_set = self.link.change_set

    def in_service(self):
        return json.loads((self.work / "servers.json").read_text())

    def is_sick(self):
        return self.knows_homes and (self.work / f"{self.server}.sick").exists()

    def version_of(self, shard):
        try:
            return self.client.candidate_sets([shard])[shard].version
        except (tenure.Error, KeyError):
            return None

    def taken_over(self, held):
        self.note("taken_over", shard=held.shard, token=held.token)
        self.link.taken_over(held.shard, held.token)

    def take(self, event):
        kind, held = tenure.ServeEvent.Kind.Name(event.kind), self.held.get(event.shard)
        fields = {name: getattr(event, name) for name in ("shard", "token", "server", *SET_FIELDS)}
        fields |= dict(homes=list(event.homes)) if self.knows_homes else {}
        self.note(kind, servers=list(event.servers), **fields)
        if kind == "DEAD":
            self.dead.add(event.server)
            if self.drops_the_dead:
                self.note("out_of_sync", server=event.server)
                self.link.out_of_sync(event.server)
        elif kind == "ALIVE":
            self.dead.discard(event.server)
        elif kind == "LOST_ALL":
            self.dead.clear()
            while self.held:
                self.held.popitem()[1].end()
        elif kind in ("GAINED", "LOST"):
            if held:
                self.held.pop(event.shard).end()
            if kind == "GAINED":
                self.held[event.shard] = Tenure(self, event)
        elif held and kind == "RELEASE":
            held.is_to_be_released = True
            held.news.set()
        elif held and kind != "SKIPPED":
            held.verdicts |= {event.id: kind} if kind != "CHANGED" else {}
            held.take(event)

    def answer(self, op, **fields):
        if op in ("fence", "put", "erase"):
            return getattr(self.copies, op)(**fields)
        if op == "state":
            rows = [
                [
                    t.shard,
                    t.token,
                    t.servers,
                    t.homes if self.knows_homes else None,
                    *(getattr(t.set, name) for name in SET_FIELDS),
                ]
                for t in self.held.values()
            ]
            return dict(held=rows, unanswered=list(self.unanswered.values()))
        held = self.held.get(fields["shard"])
        if held and op == "all_writes":
            return self.all_writes(held)
        return held and held.serve(fields["write"])

    async def all_writes(self, held):
        return await held.serve(None) and dict(writes=[write for _, write in held.writes])

    async def run(self):
        async with await listen(self.work / f"{self.server}.sock", self.answer):
            while os.getppid() != 1:
                while event := self.link.next_event(0):
                    self.take(event)
                await asyncio.sleep(0.01)


async def main():
    daemon = Daemon(Path(sys.argv[1]), **json.loads(sys.argv[2]))
    try:
        await daemon.run()
    except tenure.Error as error:
        daemon.note("ended", text=str(error))
    except Exception:
        daemon.note("bug", text=traceback.format_exc())
    os._exit(1)


asyncio.run(main())
