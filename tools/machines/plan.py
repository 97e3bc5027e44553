"""What every machine works out alike from the command line: who runs which server, and the faults."""

import argparse
import json
import random
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HUB_PORT = 7099  # For files by HTTP, and for the time by UDP.
FIRST_PORT = 7100
PORTS_OF_SERVER = 4
SIZES = {"servers": 48, "racks": 6, "shards": 250_000, "candidates": 0}
# A program is killed when the one that started it ends.
TETHER = ["setpriv", "--pdeathsig", "KILL"]
PROGRAMS_HIT = {
    "process": ["process"],
    "server": ["process", "memory"],
    "machine": ["process", "memory", "daemon"],
}


@dataclass
class Fault:
    at: float
    lasts: float
    do: str
    what: str
    servers: set[int]


def expand(names: str) -> list[str]:
    hosts = []
    for name in names.split(","):
        if span := re.fullmatch(r"(.*)\{(\d+)\.\.(\d+)\}(.*)", name):
            hosts += [f"{span[1]}{n}{span[4]}" for n in range(int(span[2]), int(span[3]) + 1)]
        else:
            hosts.append(name)
    return hosts


class Plan:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.hosts = expand(options.hosts)
        scenario = tomllib.loads(Path(options.scenario).read_text())
        given: dict[str, dict[str, Any]] = {"pod": {}, "load": {}}
        for setting in options.set:
            table, _, assignment = setting.partition(".")
            if table in given:
                given[table] |= tomllib.loads(assignment)
        sizes = {key: scenario.get("pod", {}).get(key, usual) for key, usual in SIZES.items()}
        self.settings = sizes | given["pod"] | {"keepalive": True}
        self.servers: int = self.settings.pop("servers")
        self.racks: int = self.settings.pop("racks")
        self.keeps_sets: bool = (scenario.get("load", {}) | given["load"]).get("keep_sets", False)
        if len(self.hosts) % self.racks or len(self.hosts) > self.servers:
            raise ValueError(f"each of the {self.racks} racks needs as many hosts, with servers")
        chance = random.Random(options.seed)
        self.faults = [self._read_fault(text, chance) for text in options.fault]

    def servers_on(self, host: str) -> range:
        return range(self.hosts.index(host), self.servers, len(self.hosts))

    def host_of(self, server: int) -> str:
        return self.hosts[server % len(self.hosts)]

    def to_toml(self) -> str:
        """For `tenure init`."""
        lines = ["servers = ["]
        for server in range(self.servers):
            port = FIRST_PORT + PORTS_OF_SERVER * (server // len(self.hosts))
            address = f"{self.host_of(server)}:{port}"
            lines.append(f'{{ address = "{address}", rack = {server % self.racks} }},')
        lines += ["]", "[pod]"]
        lines += [f"{key} = {json.dumps(value)}" for key, value in self.settings.items()]
        return "\n".join(lines) + "\n"

    def _read_fault(self, text: str, chance: random.Random) -> Fault:
        pattern = r"([\d.]+):([\d.]+):(power|kill|cut):(\w+):(ids|racks|random):([\d,]+)"
        words = re.fullmatch(pattern, text)
        if not words or words[4] not in PROGRAMS_HIT:
            raise ValueError(f"{text} is no fault. One reads 10:5:power:machine:racks:3")
        numbers = [int(number) for number in words[6].split(",")]
        everyone = range(self.servers)
        if words[5] == "random":
            servers = set(chance.sample(everyone, numbers[0]))
        else:
            modulus = self.racks if words[5] == "racks" else self.servers
            servers = {server for server in everyone if server % modulus in numbers}
        if words[3] == "cut" and any(
            not servers.issuperset(self.servers_on(self.host_of(server))) for server in servers
        ):
            raise ValueError(f"{text} cuts through a host. Pick whole racks")
        return Fault(float(words[1]), float(words[2]), words[3], words[4], servers)
