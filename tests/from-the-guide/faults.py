"""Each fault takes the stage, a source of chance and a server, and ends by itself."""

import asyncio
import contextlib
import signal

from daemon import homes


def send(runs, number):
    for run in runs:
        with contextlib.suppress(ProcessLookupError):
            run.send_signal(number)


def some_ms(chance):
    return chance.choice([50, 300, 550, 700, 1200, 2500])


async def linger(chance):
    await asyncio.sleep(some_ms(chance) / 1000)


async def second_daemon(stage, chance, server):
    await stage.start(server, chance.choice(["c", "c", "python"]))


async def restart_daemon(stage, chance, server):
    send(stage.live(server), chance.choice([signal.SIGKILL, signal.SIGTERM]))
    await linger(chance)
    await second_daemon(stage, chance, server)


async def pause_daemon(stage, chance, server, meanwhile=()):
    runs = stage.live(server)
    send(runs, signal.SIGSTOP)
    for fault in meanwhile:
        await fault(stage, chance, server)
        await linger(chance)
    await linger(chance)
    send(runs, signal.SIGCONT)


async def wake_replaced_daemon(stage, chance, server):
    meanwhile = [second_daemon, kill_process][: chance.randint(1, 2)]
    await pause_daemon(stage, chance, server, meanwhile)


async def slow_reader(stage, _chance, server):
    send(stage.live(server), signal.SIGUSR1)


async def hit(stage, chance, server, words):
    await stage.tenure(f"fault {words} --pick ids:{server} --for-ms {some_ms(chance)}")


async def kill_process(stage, chance, server):
    await hit(stage, chance, server, "kill --back " + chance.choice(["intact", "empty"]))


async def pause_process(stage, chance, server):
    await hit(stage, chance, server, "pause")


async def cut(stage, chance, server):
    await hit(stage, chance, server, "cut " + chance.choice(["", "--one-way", "--links messages"]))


async def cut_copies(stage, chance, server):
    """Clients still reach the daemon, which tries to go on with its own copies alone."""
    send(stage.live(server), signal.SIGUSR2)
    await chance.choice([cut, pause_process, break_stream, drain])(stage, chance, server)


async def break_stream(stage, chance, server):
    relay = stage.relays[server]
    gates = chance.sample([relay.up, relay.down], chance.randint(0, 2))
    for gate in gates:
        gate.clear()
    await linger(chance)
    relay.sever()
    await linger(chance)
    for gate in gates:
        gate.set()


async def flap_streams(stage, chance, _server):
    for _ in range(30):
        relay = chance.choice(stage.relays)
        gate = chance.choice([relay.up, relay.down])
        gate.clear()
        await asyncio.sleep(0.08)
        relay.sever()
        asyncio.get_running_loop().call_later(chance.random() / 2, gate.set)


async def drain(stage, chance, server):
    await stage.tenure(f"server drain {server} --force --wait 3 --timeout 3")
    await linger(chance)
    await stage.tenure(f"server undrain {server} --wait 3 --timeout 3")


async def announced_restart(stage, chance, _server):
    await stage.tenure("restart begin --for 5s --wait 3 --timeout 3")
    await hit(stage, chance, "0,1,2,3,4", "kill")
    await stage.tenure("restart end --wait 3 --timeout 3")


async def create_again(stage, chance, _server):
    shard = chance.choice(stage.shards[-4:])
    servers = ",".join(map(str, homes(shard)))
    await stage.tenure(f"shard delete {shard} --confirm")
    await stage.tenure(f"shard create {shard} --candidates {servers}")


FAULTS = {
    fault.__name__: fault
    for fault in (
        *(second_daemon, restart_daemon, pause_daemon, wake_replaced_daemon, slow_reader),
        *(kill_process, pause_process, cut, cut_copies, break_stream, flap_streams),
        *(drain, announced_restart, create_again),
    )
}
