"""The C++ library's tables, which fold the pod's records by themselves. print_tables.cc asks them."""
import subprocess
import sys
import threading
from time import monotonic as now
from pod import CannotTell
from record import Look, Wait


class CppTables:
    def __init__(self, pod):
        program = pod.tenure.parents[1] / "tests/promise-check/print-tables"
        if not program.exists():
            raise CannotTell(f"there is no {program}: build the target print-tables")
        self.file, self.newest = pod.work / "looks.txt", {}  # newest: by group, an epoch.
        pem = (pod.dir / "ca.pem").read_text() if pod.description.get("ca_file") else ""
        addresses = [pod.entries[server]["grpc"] for server in pod.servers]
        self.child = subprocess.Popen(
            [program, self.file, pod.description["read_token"], pem, *addresses],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.child.stdout:
            group, epoch = map(int, line.split())
            self.newest[group] = epoch

    def finish(self, record):
        """Ends the program, and adds its answers to the record."""
        self.child.stdin.close()
        try:
            lack = self.child.wait(15) and f"print-tables exits with {self.child.returncode}"
        except subprocess.TimeoutExpired:
            self.child.kill()
            lack = "print-tables hangs"
        record.waits.append(Wait("library_is_served", "end", now(), now(), lack or None))
        with open(self.file) as lines:
            for name, time, *numbers in (line.split() for line in lines if line.endswith("\n")):
                shard, primary, tag, epoch, since = map(int, numbers)
                record.looks.append(
                    Look(sys.intern(name), float(time), shard, (primary, tag), epoch, since)
                )
