"""An upgrade in place from the programs in OLD_BIN. With CONTROL=1 the callers leave their trigger out."""
import os, signal, sys

sys.dont_write_bytecode = True
import harness
from harness import BIN

OLD_BIN = os.path.abspath(os.environ.get("OLD_BIN", "/nonexistent"))


def use_old():
    assert os.path.exists(f"{OLD_BIN}/tenure"), "set OLD_BIN"
    harness.BIN = OLD_BIN


def use_new():
    harness.BIN = BIN


def install(pod, ids):
    """Stops both daemons cleanly, and starts the new programs."""
    for half in ("process", "memory"):
        pod.kill(ids, half, signal.SIGTERM)
    for half in ("memory", "process"):
        for id in ids:
            command = pod.servers[id][half]["command"]
            command[0] = f"{BIN}/{os.path.basename(command[0])}"
        pod.start(ids, half)
