"""Any process takes an interim primary's calls, but only from the machine that is its server now."""

import contextlib
import socket
import subprocess
import threading

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from harness import bearer, channel_to, split_address
from local_pod import PATIENCE_S, eventually
from machines import Machines
from own_network import ip, ran_in_own_network
from test_foreign_daemon import relay_from
from test_old_machines import operate, power_off, with_folder

SERVER, SHARD = 2, 0
# In the test's own network these can be bound, but no interface has them.
NEW_MACHINE, CONTAINER = "192.0.2.8", "192.0.2.9"
Verdicts = pb.SetCandidatesResponse


@contextlib.contextmanager
def calling(machines, server, source):
    """Yields a function that calls that server's process from this address."""
    address = machines.json["servers"][server]["grpc"]
    host = split_address(address)[0]
    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=relay_from, args=(source, listener, address), daemon=True).start()
        with channel_to(f"{host}:{listener.getsockname()[1]}", machines.dir / "ca.pem") as channel:
            stub = tenure_pb2_grpc.TenureStub(channel)
            yield lambda name, request: getattr(stub, name)(
                request, PATIENCE_S, bearer(machines.admin_token)
            )


def ask(call, life, token=None, servers=(), machine=None):
    """Claims the shard, or with a token changes its set. Returns the token once that is decided."""

    def try_once():
        read = call("Read", pb.ReadRequest(shards=[SHARD]))
        [listed] = call("GetCandidates", pb.GetCandidatesRequest(shards=[SHARD])).candidates
        request = pb.SetCandidatesRequest(interim=True, primary=SERVER, life=life, machine=machine)
        epoch = token or read.epochs[0]
        request.entries.add(
            shard=SHARD, epoch=epoch, version=listed.version, servers=servers, unchanged=not token
        )
        return call("SetCandidates", request).verdicts[0] == Verdicts.DECIDED and epoch

    return eventually(try_once, "the call is decided")


def test_the_daemon_of_a_replaced_machine_claims_no_shard(request, tmp_path, spawn):
    if ran_in_own_network(request):
        return
    ip("route add local 192.0.2.0/24 dev lo")
    site = Machines(tmp_path, [7100] * 4, spawn, network="192.0.2")
    for machine in site:
        machine.start_both()
    site.await_decisions()
    old_machine = split_address(site.json["servers"][SERVER]["grpc"])[0]
    operate(site, "shards", f"{SHARD}={SERVER}")
    with calling(site, SERVER, "127.0.0.1") as call:
        begun = set()
        groups = len(call("Status", pb.StatusRequest()).groups)
        for news in call("Watch", pb.WatchRequest(primary=SERVER, life=1)):
            begun |= {settled.group for settled in news.settled}
            if len(begun) == groups:
                break

    # The server keeps its place in the set, so only the address tells its two machines apart.
    power_off(site[SERVER])
    place = "--address", f"{NEW_MACHINE}:{site.ports[3]}"
    new = with_folder(site, "replace", SERVER, *place, "--keeps-data", "--force")
    new.start_both()
    with calling(site, 0, NEW_MACHINE) as call:
        status = lambda: call("Status", pb.StatusRequest()).servers[SERVER]
        eventually(lambda: (now := status()).process_up and not now.awaits_swap, "it has started")
        new.process.kill()
        token = ask(call, life=2)

    with calling(site, 0, old_machine) as call:
        for claim_or_change in {"life": 3}, {"life": 2, "token": token, "servers": [SERVER]}:
            with pytest.raises(grpc.RpcError, match=f"whose machine is {NEW_MACHINE}"):
                ask(call, **claim_or_change)
    with calling(site, 0, NEW_MACHINE) as call:
        assert ask(call, life=2, token=token, servers=[SERVER]) == token
        # The process may take the old machine's address for the new one's, as through a stale name.
        with pytest.raises(grpc.RpcError, match="has been replaced by machine"):
            ask(call, life=3, machine=0)
        machine = call("Ping", pb.PingRequest(servers_from_map=0)).machines[SERVER]
        assert ask(call, life=2, token=token, servers=[SERVER], machine=machine) == token

    # A daemon that really has another address does what its refusal says.
    with calling(site, 0, CONTAINER) as call, pytest.raises(grpc.RpcError) as refusal:
        ask(call, life=4)
    setting = f'daemon_hosts = ["{CONTAINER}"]'
    assert refusal.value.code() == grpc.StatusCode.PERMISSION_DENIED
    assert setting in refusal.value.details()
    site[0].edit("server.toml", "memory_dir =", f"{setting}\nmemory_dir =")
    site[0].process.kill()
    site[0].process.wait()
    site[0].start("server")
    served_by_0 = "read", SHARD, "--server", site.json["servers"][0]["grpc"]
    eventually(lambda: operate(site, *served_by_0, check=False).returncode == 0, "it is back")
    with calling(site, 0, CONTAINER) as call:
        assert ask(call, life=4) > token


def test_a_process_confirms_a_daemons_machine_only_where_it_has_met_it(request, tmp_path, spawn):
    if ran_in_own_network(request):
        return
    ip("route add local 192.0.2.0/24 dev lo")
    hosts, name = tmp_path / "hosts", "store.example"
    hosts.write_text(f"{NEW_MACHINE} {name}\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    site = Machines(tmp_path, [7100] * 4, spawn, network="192.0.2")
    for machine in site:
        machine.start_both()
    site.await_decisions()
    old_address = site.json["servers"][SERVER]["grpc"]
    old_machine = split_address(old_address)[0]

    def confirmed(source, process, server=SERVER):
        with calling(site, 0, source) as call:
            asking = pb.PingRequest(daemon_of=server, daemon_process=process)
            return call("Ping", asking).daemon_machine

    def number():
        with calling(site, 0, old_machine) as call:
            return call("Ping", pb.PingRequest(servers_from_map=0)).machines[SERVER]

    # The old machine may hold the address until the new one has started.
    power_off(site[SERVER])
    with_folder(site, "replace", SERVER, "--force")
    first = eventually(number, "the process knows of the replacement")
    assert not confirmed(old_machine, old_address)

    address = f"{name}:{site.ports[3]}"
    new = with_folder(site, "replace", SERVER, "--address", address, "--force")
    new.start_both()
    machine = eventually(lambda: confirmed(NEW_MACHINE, address), "it is confirmed")
    assert first < machine == number()
    power_off(new)
    assert confirmed(NEW_MACHINE, address) == machine
    assert not confirmed(old_machine, address)
    assert not confirmed(NEW_MACHINE, old_address)
    assert not confirmed(NEW_MACHINE, address, server=2**32 - 1)

    def is_name_stale():
        claim = pb.SetCandidatesRequest(interim=True, primary=SERVER, life=1, machine=machine)
        claim.entries.add(shard=SHARD, unchanged=True)
        with calling(site, 0, old_machine) as call, contextlib.suppress(grpc.RpcError):
            return call("SetCandidates", claim) is not None

    hosts.write_text(f"{old_machine} {name}\n")
    eventually(is_name_stale, "the process takes the old machine's address for the server's")
    assert not confirmed(old_machine, address)
