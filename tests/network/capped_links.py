"""A network of namespaces whose links carry only so many packets a second."""
import os
import re
import subprocess
import time

BURST_BEATS = 5  # A link may send so many heartbeats' worth of its cap at once.
ROUTER = "198.18.255.254"
KINDS = "pulses", "acks", "dials", "requests", "replies", "messages", "probes", "rounds"


class CannotTell(Exception):
    pass


def shell(*command, stdin=None):
    done = subprocess.run(command, input=stdin, text=True, capture_output=True, timeout=120)
    if done.returncode != 0:
        raise CannotTell(f"{' '.join(command[:3])} failed: {(done.stderr or done.stdout)[:600]}")
    return done.stdout


def address(server):
    return f"198.18.{server // 200}.{server % 200 + 1}"


class Network:
    """A namespace for each server. This script's own is the router."""

    def __init__(self, servers, per_link):
        self.servers, self.links = servers, -(-servers // per_link)
        # Neither cell-mates nor the first servers of cells share a link.
        self.link_of = [(id + id // self.links) % self.links for id in range(servers)]
        mac = lambda side, id: f"02:00:00:0{side}:{id >> 8:02x}:{id & 255:02x}"
        with open("/proc/sys/net/ipv4/ip_forward", "w") as switch:
            switch.write("1")
        router = ["link set lo up", f"addr add {ROUTER}/32 dev lo"]
        for id in range(servers):
            router += [
                f"netns add s{id}",
                f"link add r{id} address {mac(0, id)} mtu 16000 type veth"
                f" peer name eth0 address {mac(1, id)} mtu 16000 netns s{id}",
                f"link set r{id} addrgenmode none",
                f"link set r{id} up",
                f"route add {address(id)}/32 dev r{id} src {ROUTER}",
                f"neigh add {address(id)} lladdr {mac(1, id)} dev r{id} nud permanent",
            ]
        shell("ip", "-batch", "-", stdin="\n".join(router) + "\n")
        for id in range(servers):
            shell(
                *self.inside(id),
                "ip",
                "-batch",
                "-",
                stdin=(
                    f"link set lo up\nlink set eth0 addrgenmode none\nlink set eth0 up\n"
                    f"addr add {address(id)}/32 dev eth0\n"
                    f"neigh add {ROUTER} lladdr {mac(0, id)} dev eth0 nud permanent\n"
                    f"route add 198.18.0.0/16 via {ROUTER} dev eth0 onlink\n"
                ),
            )
        shell("nft", "-f", "-", stdin=self.rules())

    def inside(self, server):
        return "nsenter", f"--net=/run/netns/s{server}"

    def rules(self):
        """The bytes are those of src/fabric/README.md. A packet counts when it is sent, lost or not."""
        everyone = ", ".join(map(address, range(self.servers)))
        count = lambda kind: f"ip saddr @{kind} accept"
        to_link = lambda way: ", ".join(
            f"{address(id)} : jump {way}{self.link_of[id]}" for id in range(self.servers)
        )
        return "\n".join(
            [
                "table ip counts {",
                *(
                    f"set {kind} {{ type ipv4_addr; counter; elements = {{ {everyone} }} }}"
                    for kind in KINDS
                ),
                "chain sort { type filter hook forward priority 0;",
                f"meta l4proto udp @th,64,8 {{ 2, 3 }} {count('probes')}",
                f"meta l4proto udp {count('rounds')}",
                f"tcp flags & (syn | fin | rst) != 0 {count('dials')}",
                *(
                    f"tcp doff {words} ip length {20 + 4 * words} {count('acks')}"
                    for words in (8, 11, 13, 15, 5)
                ),
                f"tcp doff 8 @th,256,32 0x{b'TNRF'.hex()} {count('dials')}",
                f"tcp doff 8 ip length 68 {count('dials')}",
                f"tcp doff 8 @th,288,32 0x03000000 {count('dials')}",
                f"tcp dport 7103 tcp doff 8 @th,288,32 0x02000000 {count('pulses')}",
                f"tcp dport 7103 {count('requests')}",
                f"tcp sport 7103 {count('replies')}",
                f"{count('messages')}",
                "}",
                "counter lost {}",
                "chain outage {}",
                *(
                    f"chain {way}{link} {{}}"
                    for link in range(self.links)
                    for way in ("from", "to")
                ),
                "chain narrow { type filter hook forward priority 10;",
                "jump outage",
                f"ip saddr vmap {{ {to_link('from')} }}",
                f"ip daddr vmap {{ {to_link('to')} }}",
                "}",
                "}",
                "",
            ]
        )

    def cap(self, per_server, heartbeat):
        """None lifts it."""
        lines = []
        for link in range(self.links):
            for way in "from", "to":
                lines.append(f"flush chain ip counts {way}{link}")
                if per_server:
                    rate = round(per_server * self.link_of.count(link))
                    lines.append(
                        f"add rule ip counts {way}{link} limit rate over {rate}/second"
                        f" burst {round(rate * heartbeat * BURST_BEATS)} packets counter name lost drop"
                    )
        shell("nft", "-f", "-", stdin="\n".join(lines) + "\n")

    def outage(self, seconds):
        """Returns when it began and ended."""
        shell("nft", "add rule ip counts outage drop")
        began = time.monotonic()
        time.sleep(seconds)
        shell("nft", "flush chain ip counts outage")
        return began, time.monotonic()

    def counts(self):
        before = time.monotonic()
        text = shell("nft", "list sets ip; list counters")
        sample = {
            "at": (before + time.monotonic()) / 2,
            "lost": int(re.search(r"counter lost {\s*packets (\d+)", text)[1]),
        }
        for kind, body in re.findall(r"set (\w+) {(.*?)}", text, re.S):
            packets = dict(re.findall(r"([\d.]+) counter packets (\d+)", body))
            sample[kind] = [int(packets[address(id)]) for id in range(self.servers)]
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [
            list(map(int, line.split()[1:9]))
            for line in open("/proc/stat")
            if line.split()[0] in cores
        ]
        sample["ticks"], sample["idle"] = sum(map(sum, rows)), sum(
            row[1] + row[3] + row[4] for row in rows
        )
        sample["stolen"] = sum(row[7] for row in rows)
        return sample
