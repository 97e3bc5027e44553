"""Serves web/ with a status of any size, where a real pod would need a large machine."""

import json
import os
import subprocess
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlparse

WEB = Path(__file__).parents[2] / "web"
OVERVIEW_OF = Path(os.environ["TENURE_BUILD"]) / "tests/web/overview-of"
CELL = 8


class MadeUpPod(ThreadingHTTPServer):
    def __init__(self, servers, racks):
        super().__init__(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.servers = range(servers)
        self.racks = racks
        self.dead = set()
        self.trouble = ""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def cell_of(self, server):
        return range(server // CELL * CELL, server // CELL * CELL + CELL)

    def status(self):
        servers, dead = self.servers, self.dead
        return {
            "pod_id": "made-up",
            "epoch_ms": 200,
            "memories_time_unix_ns": str(1000 * 200_000_000),
            "shards": 250 * (len(servers) - len(dead)),
            "replicas": 5,
            "answered_by": 0,
            "servers": [self._server(id, dead) for id in servers],
            "groups": [self._group(id, dead) for id in servers],
        }

    def _server(self, id, dead):
        return {
            "id": id,
            "rack": id % self.racks,
            "cell": id // CELL,
            "process_up": id not in dead,
            "memory_up": True,
            "primaries": 0 if id in dead else 250,
            "remote_accessors": [mate for mate in self.cell_of(id) if mate != id],
            "http": self.address,
        }

    def _group(self, id, dead):
        line = [*self.servers[self.cell_of(id).start :], *self.servers]
        place = next(place for place, server in enumerate(line) if server not in dead)
        memories = list(self.cell_of(id)[:5])
        return {
            "id": id,
            "cell": id // CELL,
            "leader": line[place],
            "ballot": str(place + 1),
            "memories": memories,
            "voting": memories,
            "whole_memories": 5,
            "settled_epoch": "1000",
            "sealed": True,
            "whole": memories,
            "settle_us": "20000",
            "trouble": self.trouble,
        }


class Handler(SimpleHTTPRequestHandler):
    def __init__(self, *arguments):
        super().__init__(*arguments, directory=WEB)

    def do_GET(self):
        url = urlparse(self.path)
        if url.path == "/readyz":
            self.send_response(200)
            return self.end_headers()
        if not url.path.startswith("/api/"):
            return super().do_GET()
        if url.path == "/api/overview":
            status = json.dumps(self.server.status())
            answer = json.loads(subprocess.check_output(OVERVIEW_OF, input=status, text=True))
        elif url.path == "/api/candidates":
            answer = {"candidates": [{"servers": [10, 11], "homes": [10, 11, 12], "born": "0"}]}
        elif url.path == "/api/read":
            answer = {"outcomes": ["OUTCOME_DECIDED"], "epochs": ["1000"], "primaries": [10]}
        else:
            first, count = (int(parse_qs(url.query)[key][0]) for key in ("from", "count"))
            primaries = [epoch // 100 for epoch in range(first, first + count)]
            answer = {"outcomes": ["OUTCOME_DECIDED"] * count, "primaries": primaries}
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    def log_message(self, *_):
        pass
