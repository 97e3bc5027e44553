"""A local pod, its storage daemons, and a relay in front of each process."""

import asyncio
import contextlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile

from daemon import SERVERS, homes


class Relay:
    """Stands between a daemon and its process, so that a stream can be held up or broken."""

    def __init__(self, address):
        self.target, self.ends = address.split(":"), set()
        self.up, self.down = asyncio.Event(), asyncio.Event()
        self.up.set()
        self.down.set()

    async def open(self):
        listener = await asyncio.start_server(self.join, "127.0.0.1", 0)
        self.address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        return self

    async def join(self, reader, writer):
        self.ends.add(writer)
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            back, on = await asyncio.open_connection(*self.target)
            await asyncio.gather(self.copy(reader, on, self.up), self.copy(back, writer, self.down))
        self.ends.discard(writer)

    async def copy(self, reader, writer, gate):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(65536):
                await gate.wait()
                if writer.is_closing():
                    return
                writer.write(data)

    def sever(self):
        """Closes the daemons' ends. What is held up stays so until the old gates are opened."""
        for end in self.ends:
            end.close()
        self.__init__(":".join(self.target))


class Stage:
    def __init__(self, build, shards):
        self.build, self.shards = pathlib.Path(build).resolve(), range(shards)
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="from-the-guide-"))
        self.runs, self.pod = [], self.folder / "pod"

    async def tenure(self, words):
        command = [self.build / "bin/tenure", *words.split(), "--dir", self.pod]
        with open(self.folder / "commands.log", "a") as log:
            child = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log)
            return await child.wait()

    async def __aenter__(self):
        archive = self.build / "clients/c/libtenure_serve.a"
        whole = ["-Wl,--whole-archive", archive, "-Wl,--no-whole-archive", "-lnghttp2", "-lssl"]
        subprocess.run(["g++", "-shared", *whole, "-o", self.folder / "serve.so"], check=True)
        size = f"--servers {SERVERS} --shards {len(self.shards)} --failback-after-ms 1500"
        assert 0 == await self.tenure(
            f"up --detach --keepalive --timeout-ms 500 --durability memory {size}"
        )
        lists = [f"{shard}={','.join(map(str, homes(shard)))}" for shard in self.shards]
        assert 0 == await self.tenure("shards " + " ".join(lists))
        self.facts = json.loads((self.pod / "pod.json").read_text())
        self.relays = [await Relay(server["grpc"]).open() for server in self.facts["servers"]]
        return self

    async def __aexit__(self, *_):
        for run in self.live():
            run.kill()
            await run.wait()
        await self.tenure("down --destroy")

    def live(self, server=None):
        return [run for run in self.runs if run.returncode is None and server in (None, run.server)]

    async def start(self, server, language):
        script = pathlib.Path(__file__).with_name("daemon.py")
        words = [script, self.folder, language, self.relays[server].address, str(server), "600"]
        added = dict(PYTHONPATH=self.build / "python", TENURE_TOKEN=self.facts["write_token"])
        run = await asyncio.create_subprocess_exec(
            sys.executable, "-B", *words, stdout=subprocess.PIPE, env={**os.environ, **added}
        )
        run.server, run.port = server, int(await run.stdout.readline())
        self.runs.append(run)

    def events(self):
        return [
            dict(json.loads(line), run=run.pid)
            for run in self.runs
            for line in (self.folder / f"run-{run.pid}.jsonl").read_text().split("\n")[:-1]
        ]
