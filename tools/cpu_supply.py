"""How much of its cores a machine really gives to tools/test."""

import os
import subprocess
import sys
import time
from dataclasses import astuple, dataclass
from pathlib import Path

PROBE_S = 2
# Prints the share of one core that it has had.
PROBE = """
import sys, time
began, used = time.monotonic(), time.process_time()
while (passed := time.monotonic() - began) < float(sys.argv[1]):
    pass
print((time.process_time() - used) / passed)
"""


@dataclass(frozen=True)
class Usage:
    """Of the cores that this process may use. Subtract two readings to get that of a period."""

    seconds: float
    worked_ticks: int
    stolen_ticks: int  # A core had work, and the host of the virtual machine did not run it.
    pressure_s: float  # Some task of the machine waited for a core. 0 if the kernel does not say.

    @staticmethod
    def since_boot(proc: Path = Path("/proc")) -> "Usage":
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        worked = stolen = 0
        for name, *ticks in map(str.split, (proc / "stat").read_text().splitlines()):
            if name in cores:
                user, nice, system, _idle, _iowait, irq, softirq, steal = map(int, ticks[:8])
                worked += user + nice + system + irq + softirq
                stolen += steal
        try:
            some = (proc / "pressure/cpu").read_text().splitlines()[0]
            pressure_s = int(some.rpartition("total=")[2]) / 1e6
        except OSError:
            pressure_s = 0
        return Usage(time.monotonic(), worked, stolen, pressure_s)

    def __sub__(self, earlier: "Usage") -> "Usage":
        return Usage(*(now - then for now, then in zip(astuple(self), astuple(earlier))))

    @property
    def stolen(self) -> float:
        """As a share of the CPU that the machine asked for."""
        return self.stolen_ticks / max(1, self.worked_ticks + self.stolen_ticks)

    def __str__(self) -> str:
        busy_cores = self.worked_ticks / os.sysconf("SC_CLK_TCK") / self.seconds
        return (
            f"{self.seconds:.0f} s on {busy_cores:.1f} cores. The host stole {self.stolen:.0%} of "
            f"the CPU, and CPU pressure was {self.pressure_s / self.seconds:.0%}."
        )


def share_of_cores_given() -> float:
    """Asks for every core for a moment. The kernel's pressure cannot tell this: during a build it
    is high on any machine, and at rest it shows no quota."""
    probes = []
    for core in os.sched_getaffinity(0):
        command = ["taskset", "-c", str(core), sys.executable, "-c", PROBE, str(PROBE_S)]
        probes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
    return sum(float(probe.communicate()[0] or 0) for probe in probes) / len(probes)
