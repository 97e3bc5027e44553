"""With --examples, every server's storage daemon is the example in C or the one in Go, built against the installed library and .proto."""
import os
import signal
import subprocess
import threading
from time import sleep
from stage import act
from record import DECIDED, NOBODY, Served


def build(root, programs, work):
    subprocess.run(
        [root / "tools/make-dist", programs, work / "dist"], check=True, stdout=subprocess.DEVNULL
    )
    subprocess.run(
        ["dpkg-deb", "--extract", *work.glob("dist/tenure_*.deb"), work / "package"], check=True
    )
    examples = work / "package/usr/share/doc/tenure/examples"
    commands = 'cc "$0/serve-c/serve.c" -o serve-c $(pkg-config --cflags --libs tenure-serve) && "$0/serve-go/build" serve-go'
    found = os.environ | {"PKG_CONFIG_PATH": str(work / "package/usr/lib/pkgconfig")}
    subprocess.run(["sh", "-c", commands, examples], check=True, cwd=work, env=found)


class Example:
    """One run. It is stopped while it is among the clients' `hung`, and to leave it is killed."""

    def __init__(self, clients, server, ttl_s):
        pod, language = clients.pod, clients.rng.choice(["c", "go"])
        self.clients, self.held, self.error = clients, {}, None
        clients.record.served.append(served := Served(server, language))
        keys = {"TENURE_TOKEN": pod.description["write_token"]}
        keys |= {"TENURE_CA_FILE": file for file in [pod.description.get("ca_file")] if file}
        self.child = subprocess.Popen(
            [
                pod.work / f"serve-{language}",
                str(server),
                pod.entries[server]["grpc"],
                str(round(ttl_s * 1000)),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=keys,
        )
        pod.children.append(self.child)
        threading.Thread(target=self.listen, args=[served], daemon=True).start()
        threading.Thread(target=self.hang_as_told, daemon=True).start()

    def listen(self, served):
        line = ""
        for line in self.child.stdout:
            kind, *numbers = line.split()
            if kind == "GAINED" and line.endswith("\n"):
                served.tokens.append((int(numbers[0]), int(numbers[1])))
                self.held.update(served.tokens[-1:])
            elif kind == "LOST" and line.endswith("\n"):
                self.held.pop(int(numbers[0]))
            elif kind == "RELEASE" and line.endswith("\n"):
                served.released.add((int(numbers[0]), int(numbers[1])))
            elif kind == "LOST_ALL":
                self.held.clear()
        self.error = "INVALID_ARGUMENT" if "a newer run" in line else line

    def hang_as_told(self, was_hung=False):
        while self.child.poll() is None:
            if (is_hung := self in self.clients.hung) != was_hung:
                self.child.send_signal(signal.SIGSTOP if is_hung else signal.SIGCONT)
            was_hung = is_hung
            sleep(0.01)

    def leave(self):
        self.child.kill()


def tenures_lack(stage, unseen):
    """Clients keep moving shards. So for each it is enough that at some time only its primary's daemon holds it."""
    clients, asked = stage.clients, sorted(unseen)
    for shard, (outcome, _, (primary, _)) in zip(
        asked, clients.ask("Read", clients.server(), asked, 0, True)
    ):
        holders = [server for server, daemon in clients.daemons.items() if shard in daemon.held]
        if outcome == DECIDED and holders == [primary] * (primary != NOBODY):
            unseen.remove(shard)
    return unseen and f"the daemons and the pod disagree about shards {sorted(unseen)[:8]}"


@act(lambda s: s.args.examples)
def rival_daemons(s):
    """Runs hang and are followed by others, while their processes restart. Then all wake."""
    clients, servers, old = s.clients, s.some(1, 2), []
    for _ in range(3):
        s.harm("restart", "daemon", servers)
        old += [clients.daemons[server] for server in servers]
        clients.hung.update(old)
        for server in servers:
            clients.new_daemon(server)
        s.linger(0.5, 1)
        if s.rng.random() < 0.5:
            s.strike("kill", "process", servers)
            s.revive("process", servers)
            s.linger(0.5, 1)
    clients.hung.difference_update(old)
    s.wait(
        "old_runs_end",
        lambda: [str(run.error) for run in old if run.error != "INVALID_ARGUMENT"],
        "old daemons say ",
    )
