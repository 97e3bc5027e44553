"""One process or memory host of a local pod, as pod.json describes it."""

import os
import shutil
import signal
import subprocess
from multiprocessing.connection import wait as readable
from pathlib import Path


class Program:
    """Signals go through a pidfd, so that they can never reach a stranger that has the pid now."""

    def __init__(self, entry, log):
        self.pid = entry and entry["pid"]
        self.expected_up = False
        self._log = log
        self._child = None
        if entry:
            self.command = entry["command"]
            self.dir = Path(entry["dir"])
        if self.pid:
            self._adopt(self.pid)

    def _adopt(self, pid):
        self.pid = pid
        self.expected_up = True
        self._pidfd = os.pidfd_open(pid)

    def running(self):
        return self.expected_up and not readable([self._pidfd], 0)

    def signal(self, number):
        if self.running():
            signal.pidfd_send_signal(self._pidfd, number)

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)

    def kill(self):
        """Returns once it is gone."""
        assert self.running(), f"{self.command} had ended by itself"
        self.release()

    def stop(self):
        """Cleanly. Returns once it is gone."""
        self.signal(signal.SIGTERM)
        readable([self._pidfd], 60)
        assert not self.running(), f"{self.command} did not stop"
        self.release()

    def release(self):
        """Kills it if it is still there."""
        if not self.expected_up:
            return
        self.signal(signal.SIGKILL)
        readable([self._pidfd])
        os.close(self._pidfd)
        self.expected_up = False
        if self._child:
            self._child.wait()

    def wipe(self):
        shutil.rmtree(self.dir, ignore_errors=True)
        self.dir.mkdir()

    def start(self):
        assert not self.expected_up
        with open(self._log, "ab") as log:
            self._child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self._adopt(self._child.pid)

    def restart_empty(self):
        self.kill()
        self.wipe()
        self.start()
