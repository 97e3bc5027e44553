"""What the proofs about long replays share."""
import time
from harness import is_running, say, until
from log_common import Api


def kill_the_leader(pod, api, wait):
    """Kills the process that leads group 0. Returns the seconds until an epoch has settled, or `wait` if none has."""
    status = api.status()
    leader = status.groups[0].leader
    assert leader >= 0, "the group has no leader"
    api = Api(pod, (leader + 4) % 5)
    api.status()
    logs = lambda: "".join(open(f"{pod.dir}/servers/{id}/process.log").read() for id in pod.ids)
    before = logs()
    pod.kill([leader], "process")
    killed = time.monotonic()
    due = (time.time_ns() - status.genesis_unix_ns) // (status.epoch_ms * 10**6) + 1
    has_settled = until(
        lambda: (a := api.read([0], timeout=2)[0])[0] == "DECIDED" and a[1] >= due, wait, 0.01
    )
    took, after = time.monotonic() - killed, logs()
    count = lambda event: after.count(f"event={event}") - before.count(f"event={event}")
    say(
        f"the process of server {leader}, which led, was killed. {'An epoch settled after' if has_settled else 'No epoch has settled in'} "
        f"{took:.2f} s. {count('deposed')} ballots were deposed, and live processes were called dead {count('verdict_undone')} times"
    )
    assert all(is_running(pid) for pid in pod.pids.values()), "another program has ended"
    return took
