"""Runs fio on replicated volumes while servers' processes and storage daemons die, all at once, and
then come back. Checks every block, and reports the longest that a write took."""

import argparse
import contextlib
import json
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from testbed import BLOCK, PATIENCE_S, ROOT, Program, Testbed, wait_until

BUILD = Path(os.environ.get("TENURE_BUILD", ROOT / "build"))
COPIES = 3
VOLUMES_PER_SERVER = 2
# One fio takes about 10 ms to start each job, and a gateway stands for a machine with clients.
VOLUMES_PER_FIO = 32
VOLUMES_PER_GATEWAY = 256
MOST_VOLUMES = 10_000
FIO_START_S = 0.1
FIO_S = 6
FAULT_AT_S = 2
DOWN_S = 1.5
STAMP = 0x54454E555245


def parse_arguments():
    parser = argparse.ArgumentParser(prog="demo", description=__doc__)
    add = parser.add_argument
    add("--servers", type=int, default=16, metavar="N", help="default: 16")
    add("--volumes", type=int, metavar="N", help="default: 2 for each server")
    add("--rate", type=int, default=250, metavar="N", help="writes a second to each; default: 250")
    add("--dead", type=int, metavar="N", help="default: a bare majority")
    add(
        "--how",
        choices=["kill", "power", "drain"],
        default="power",
        help="default: power, which is silent. A drain only moves the primaries of one server",
    )
    add("--failover", choices=["early", "tick"], default="early", help="default: early")
    add(
        "--least-copies",
        type=int,
        choices=range(1, COPIES + 1),
        default=2,
        help="a volume with fewer in sync takes no write; default: 2",
    )
    add(
        "--seed",
        type=int,
        default=random.randrange(10**6),
        help="picks homes, victims and moment",
    )
    add("--dir", default="/dev/shm", help="where the copies' files go for now; default: /dev/shm")
    add("--json", type=Path, metavar="OUT", help="write the report here too")
    arguments = parser.parse_args()
    if arguments.dead is None:
        arguments.dead = 1 if arguments.how == "drain" else arguments.servers // 2 + 1
    if arguments.volumes is None:
        arguments.volumes = VOLUMES_PER_SERVER * arguments.servers
    if not 1 <= arguments.volumes <= MOST_VOLUMES or arguments.rate < 1:
        parser.error(f"it takes from 1 to {MOST_VOLUMES} volumes, and a rate of at least 1")
    if not 5 <= arguments.servers <= 200 or not 0 <= arguments.dead < arguments.servers:
        parser.error("it takes from 5 to 200 servers, of which at least one must live")
    return arguments


def build():
    lists = ["tools/packages.txt", "examples/block-device/packages.txt"]
    for command in [
        ["tools/install-packages", *lists],
        ["cmake", "--preset", "release", "--log-level=WARNING"],
        ["cmake", "--build", "--preset", "release", "--target", "programs", "block-device"],
    ]:
        subprocess.run(command, cwd=ROOT, check=True)


def tenure(*arguments):
    return subprocess.check_output([BUILD / "bin/tenure", *map(str, arguments)], text=True)


def all_in_sync(bed):
    command = [
        BUILD / "bin/tenure",
        "shard",
        "list",
        "--json",
        "--dir=pod",
        f"--limit={len(bed.homes)}",
    ]
    listed = subprocess.check_output(command, cwd=bed.folder, stderr=subprocess.DEVNULL)
    shards = list(map(json.loads, listed.splitlines()))
    return all(
        shard["version"] and shard["set"] == homes for shard, homes in zip(shards, bed.homes)
    )


def has_been_written(bed, volume):
    with open(bed.daemons[bed.homes[volume][0]].dir / f"volume-{volume}", "rb") as file:
        return any(file.read(16)[8:])  # The count of writes, as in label.h.


def strike(victims, how):
    """Returns when it happened, once they have been started again."""
    at_ms = time.time() * 1000
    for victim in victims:
        victim.signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
    time.sleep(DOWN_S)
    for victim in victims:
        victim.release()
    for victim in victims:
        victim.start()
    return at_ms


def drain(pod, servers):
    """Returns when it began, once they serve again."""
    at_ms = time.time() * 1000
    tenure("server", "drain", "--dir", pod, *servers)
    time.sleep(DOWN_S)
    tenure("server", "undrain", "--dir", pod, *servers)
    return at_ms


def writes_in(log, fault_ms):
    """From one of fio's logs: when each write ended, counted from the fault, and what it took."""
    rows = [map(int, line.split(",")[:3]) for line in log.read_text().splitlines()]
    return [(at_ms - fault_ms, ns / 1e6) for at_ms, ns, is_write in rows if is_write]


def run(arguments, folder, cleanup):
    dice = random.Random(arguments.seed)
    servers = range(arguments.servers)
    homes = [dice.sample(servers, COPIES) for _ in range(arguments.volumes)]
    dead = sorted(dice.sample(servers, arguments.dead))

    pod = folder / "pod"
    flags = ["--servers", len(servers), "--racks", min(6, len(servers)), "--keepalive"]
    flags += ["--min-copies", arguments.least_copies]
    tenure("up", "--dir", pod, "--detach", "--failover", arguments.failover, *flags)
    cleanup.callback(tenure, "down", "--dir", pod)
    entries = json.loads((pod / "pod.json").read_text())["servers"]
    processes = [Program(entry["process"], folder / "restarted.log") for entry in entries]
    for process in processes:
        cleanup.callback(process.release)

    # The pod has chosen one that suits this machine.
    timeout_ms = json.loads(tenure("status", "--dir", pod, "--json"))["timeout_us"] // 1000
    settings = {"keepalive_ttl_ms": timeout_ms, "copy_timeout_ms": timeout_ms}
    settings["least_copies"] = arguments.least_copies
    bed = Testbed(folder, BUILD, pod, homes, FIO_S * arguments.rate * BLOCK, **settings)
    cleanup.callback(bed.stop)
    for _ in servers:
        bed.start_daemon()
    gateways = [bed.start_gateway() for _ in homes[::VOLUMES_PER_GATEWAY]]
    uris = [gateways[v // VOLUMES_PER_GATEWAY][v] for v in range(len(homes))]
    wait_until(lambda: all_in_sync(bed), "every copy is in sync")
    print(f"{len(homes)} volumes, with {COPIES} copies each on {len(servers)} servers. fio writes.")

    options = [f"--rate_iops=,{arguments.rate}", "--write_lat_log=fio", "--log_unix_epoch=1"]
    options += ["--continue_on_error=all", "--output-format=json", "--output=fio.json"]
    # As it starts, fio measures how exactly it can sleep, and later spins through any shorter wait.
    # So each starts on a quiet machine, and they all begin when the gateways wake.
    for gateway in bed.gateways:
        gateway.pause()
    fios = {}
    for first in range(0, len(homes), VOLUMES_PER_FIO):
        (own := folder / f"fio-{first}").mkdir()
        command = bed.fio(uris[first : first + VOLUMES_PER_FIO], STAMP, *options)
        fios[own] = subprocess.Popen(command, cwd=own, stdout=subprocess.DEVNULL)
        cleanup.callback(fios[own].kill)
        time.sleep(FIO_START_S)
    for gateway in bed.gateways:
        gateway.resume()
    for volume in range(len(homes)):
        wait_until(lambda: has_been_written(bed, volume), "fio has begun")
    time.sleep(FAULT_AT_S + dice.random())
    if arguments.how == "drain":
        print(f"Servers {dead} are drained for {DOWN_S} s.")
        fault_ms, dead = drain(pod, dead), []
    else:
        print(f"Servers {dead} lose their processes and daemons ({arguments.how}) for {DOWN_S} s.")
        fault_ms = strike([p for s in dead for p in (processes[s], bed.daemons[s])], arguments.how)
    jobs, writes = [], []
    for own, fio in fios.items():
        fio.wait(PATIENCE_S)
        done = json.loads("{" + (own / "fio.json").read_text().partition("{")[2])["jobs"]
        jobs += done
        writes += [writes_in(own / f"fio_lat.{n + 1}.log", fault_ms) for n in range(len(done))]
    live_copies = [len(set(copies) - set(dead)) for copies in homes]
    waiting = [v for v, live in enumerate(live_copies) if live < arguments.least_copies]
    # If every volume had to wait, that wait is the longest write.
    counted = [some for v, some in enumerate(writes) if v not in waiting] or writes
    others = [write for some in counted for write in some]
    longest = [max(took for _, took in some) for some in writes]
    by_moment = {}
    for at_ms, took in others:
        moment = round(at_ms / 10) * 10
        by_moment[moment] = max(by_moment.get(moment, 0), round(took, 1))
    return {
        **{key: vars(arguments)[key] for key in ("servers", "dead", "how", "failover", "seed")},
        "least_copies": arguments.least_copies,
        "rate": arguments.rate,
        "cores": len(os.sched_getaffinity(0)),
        "timeout_ms": timeout_ms,
        "writes": sum(map(len, writes)),
        "longest_write_ms": max(took for _, took in others),
        "lost_writes": sum(bed.wrong_blocks(uri, STAMP) for uri in uris),
        "io_errors": sum(job["total_err"] or bool(job["error"]) for job in jobs),
        "volumes": len(homes),
        "volumes_done_before_the_fault": sum(some[-1][0] < 0 for some in writes),
        "volumes_with_no_live_copy": live_copies.count(0),
        "volumes_that_waited": len(waiting),
        "longest_wait_ms": max((longest[v] for v in waiting), default=None),
        "longest_write_by_moment_ms": sorted(by_moment.items()),
    }


def main():
    arguments = parse_arguments()
    if "TENURE_BUILD" not in os.environ:
        build()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as cleanup:
        folder = cleanup.enter_context(tempfile.TemporaryDirectory("", "block-", arguments.dir))
        report = run(arguments, Path(folder).resolve(), cleanup)
    if arguments.json:
        arguments.json.write_text(json.dumps(report) + "\n")
    print("{writes} writes, {lost_writes} lost, {io_errors} errors.".format(**report))
    if went_on := report["volumes"] - report["volumes_that_waited"]:
        print(
            f"{went_on} volumes went on. Their longest write took {report['longest_write_ms']:.1f} ms."
        )
    if report["volumes_that_waited"]:
        print(
            "{volumes_that_waited} volumes had fewer live copies than {least_copies}, and waited "
            "{longest_wait_ms:.0f} ms for their servers to return.".format(**report)
        )
    return int(bool(report["lost_writes"] or report["io_errors"]))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
