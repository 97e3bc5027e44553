"""An act in which rivals create and delete shards, and repeat old requests, while leaders die."""
from concurrent.futures import ThreadPoolExecutor, wait
from time import monotonic as now
from changes import leaders_restart
from clients import pb
from stage import Stuck, act
from record import SHARD_DECIDED, SHARD_UNAVAILABLE, ShardCall


def ask(s, method, **fields):
    """Repeats the call at one server after another, until it has a verdict. Every try is recorded."""
    request = getattr(pb, f"{method}Request")(**fields)
    give_up = now() + s.args.patience
    while now() < give_up:
        call = ShardCall(method, now(), *map(fields.get, ("shard", "request_id", "born")))
        s.record.shard_calls.append(call)
        if reply := s.clients.unrecorded(method, s.clients.server(), request):
            answer = pb.ShardResponse.FromString(reply)
            call.end, call.verdict, call.shard = now(), answer.verdict, answer.shard
            call.present = answer.born if answer.exists else None
            if answer.verdict != SHARD_UNAVAILABLE:
                return call
        s.clients.stopping.wait(0.02)
    s.wait("progress", lambda: f"{method}({fields}) has had no verdict")
    raise Stuck


@act(lambda stage: stage.record.early_failover)
def come_and_go(s):
    """In the end every number has a shard again, and the pod map announces them, so later acts use them as any others."""
    clients, first, began = s.clients, s.clients.total, now()
    rng, numbers, requests = clients.rng, list(range(first, first + 4)), []

    servers = clients.founders[:16]

    def create(shard):
        fields = dict(request_id=rng.getrandbits(63) + 1, shard=shard, servers=servers)
        requests.append(("CreateShard", fields))
        if (call := ask(s, "CreateShard", **fields)).verdict == SHARD_DECIDED:
            numbers.append(call.shard)

    def delete(shard):
        if (born := ask(s, "GetShard", shard=shard).present) is None:
            return
        epoch, value = clients.current() + rng.randint(1, 6), (
            rng.choice(servers),
            next(clients.tags),
        )
        proposal = clients.send("Propose", value[0], [shard], epoch, rng.random() < 0.2, [value], 3)
        wait([proposal], 0.01)
        requests.append(("DeleteShard", dict(shard=shard, born=born)))
        ask(s, "DeleteShard", shard=shard, born=born)
        clients.ask("Read", clients.server(), [shard], 0, True, deadline=0.5)

    def provision(_):
        for _ in range(20):
            if (choice := rng.random()) < 0.4:
                create(None if choice < 0.03 else rng.choice(numbers))
            elif choice < 0.7 or not requests:
                delete(rng.choice(numbers))
            else:
                method, fields = rng.choice(requests)
                ask(s, method, **fields)

    def slip():
        """Tries of one request name different numbers, all at once."""
        request, chosen = rng.getrandbits(63) + 1, rng.sample(sorted(set(numbers)), 3)
        for shard in chosen:
            delete(shard)
        tries = [dict(request_id=request, shard=shard, servers=servers) for shard in chosen]
        with ThreadPoolExecutor(len(tries)) as pool:
            list(pool.map(lambda fields: ask(s, "CreateShard", **fields), tries * 2))

    s.end_doubts()
    s.record.added.append((began, first, first))
    for _ in range(3):
        with ThreadPoolExecutor(6) as pool, leaders_restart(s):
            list(pool.map(provision, range(6)))
    with leaders_restart(s):
        for _ in range(8):
            slip()
    for shard in set(numbers):
        create(shard)
    shards = range(first, max(numbers) + 1)
    s.record.added[-1] = began, first, shards.stop
    s.record.candidates.update(dict.fromkeys(shards, frozenset()))
    s.record.candidates.update(dict.fromkeys(numbers, frozenset(servers)))
    s.record.unlisted.update(shards)
    s.command("shards", f"--total={shards.stop}")
    clients.total = shards.stop
    s.end_doubts()
