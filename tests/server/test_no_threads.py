"""The daemons go on, and stop cleanly, on a machine that has no thread to spare."""

import os
import subprocess
from pathlib import Path

import pytest
from local_pod import SLOW_TO_SUSPECT, eventually

# Root is exempt from the limit on tasks, so a library stands in for the kernel.
NO_THREADS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
typedef int Create(void*, void*, void*, void*);
int pthread_create(void* thread, void* attributes, void* run, void* argument) {
  if (access(SIGN, F_OK) == 0) return EAGAIN;
  return ((Create*)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, run, argument);
}
"""


def test_faults_and_changes_need_no_new_thread(make_pod, tmp_path, monkeypatch):
    if b"__sanitizer" in Path(os.environ["TENURE_BUILD"], "bin/tenure-server").read_bytes():
        pytest.skip("a sanitizer starts threads in its own way")
    sign, library = tmp_path / "no-threads", tmp_path / "no-threads.so"
    command = ["cc", "-shared", "-fPIC", f'-DSIGN="{sign}"', "-o", library, "-xc", "-"]
    subprocess.run(command, input=NO_THREADS, text=True, check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    sign.touch()

    pod.cli("shards", "--total", 300)
    pod.processes[3].kill()
    pod.processes[3].start()
    pod.memories[4].kill()
    eventually(lambda: not pod.status().servers[4].memory_up, "the memory is missed")
    pod.decided(pod.epoch_now() + 30, via=3)
    assert not pod.crashed()
    for name, programs in ("process", pod.processes), ("memory", pod.memories):
        programs[0].stop()
        assert "event=stopped" in (pod.dir / f"servers/0/{name}.log").read_text()
