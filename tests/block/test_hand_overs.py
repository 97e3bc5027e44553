"""Whole volumes pass from writer to writer by `block-preempt`, while the pod, the daemons and the
gateways fail, and while each old writer keeps reconnecting. For more of it:

    BLOCK_ROUNDS=100 BLOCK_SEED=7 ctest --preset release -R block-hand_overs
"""

import contextlib
import itertools
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from math import inf

import nbd
import pytest
from local_pod import PATIENCE_S
from rig import BLOCK, TIMEOUT_MS, VOLUME_BYTES, block_of, number_in, under
from test_faults import FAILOVER_S, ROUNDS, SEED

HOMES = [[1, 2, 3], [2, 3, 4], [4, 0, 1]]
BLOCKS = VOLUME_BYTES // BLOCK
now = time.monotonic


@dataclass
class Access:
    blocks: range
    number: int | None  # None: a read.
    sent: float
    answered: float = inf
    found: list[int] | None = None
    is_refused: bool = False


@dataclass
class Turn:
    """From one preempt to the next."""

    asked: float
    given: float
    name: str
    found: list[int]  # What the volume held before this turn's first write.
    accesses: list[Access] = field(default_factory=list)


def numbers_in(data):
    return [number_in(data[at : at + BLOCK]) for at in range(0, len(data), BLOCK)]


def violations(turn, following):
    may_hold = [{number} for number in turn.found]
    has_unanswered_write = False
    for access in turn.accesses:
        if access.sent > following.given:
            if access.number and access.answered < inf and not access.is_refused:
                yield f"{access} was done after the next preempt"
        elif access.is_refused and not access.number:
            yield f"{access} got an I/O error"
        elif access.number:
            is_done = access.answered < inf and not access.is_refused
            if access.is_refused and access.answered < following.asked and not has_unanswered_write:
                yield f"{access} was refused for no reason"
            has_unanswered_write = not is_done
            for block in access.blocks:
                may_hold[block] = {access.number} | (set() if is_done else may_hold[block])
        elif access.answered < following.given:
            if any(n not in may_hold[block] for block, n in zip(access.blocks, access.found)):
                yield f"{access} read what the volume cannot hold"
    for block, number in enumerate(following.found):
        if number not in may_hold[block]:
            yield f"block {block} had {number} after a preempt, not one of {may_hold[block]}"


class HandOvers:
    def __init__(self, rig):
        self.rig, self.numbers, self.is_over = rig, itertools.count(1), threading.Event()
        self.turns = [[] for _ in HOMES]

    def connect(self, volume, name):
        client = nbd.NBD()
        client.connect_uri(under(name, random.choice([self.rig.uris, self.rig.other_uris])[volume]))
        return client

    def take(self, volume):
        asked, name = now(), self.rig.preempt(volume)
        given = now()
        while True:
            try:
                found = numbers_in(self.connect(volume, name).pread(VOLUME_BYTES, 0))
                break
            except nbd.Error as error:  # Its gateway has died, which gives any error but this.
                assert error.errno != "EIO" and now() < given + PATIENCE_S, error
                time.sleep(0.01)
        self.turns[volume].append(Turn(asked, given, name, found))
        return self.turns[volume][-1]

    def access(self, client, turn):
        first, length = random.randrange(BLOCKS), random.choice([1, 1, 3, 100])
        blocks = range(first, min(first + length, BLOCKS))
        access = Access(blocks, next(self.numbers) if random.random() < 0.7 else None, now())
        turn.accesses.append(access)
        try:
            if access.number:
                client.pwrite(block_of(access.number) * len(blocks), first * BLOCK)
            else:
                access.found = numbers_in(client.pread(len(blocks) * BLOCK, first * BLOCK))
        except nbd.Error as error:
            if error.errno == "EIO":
                access.is_refused, access.answered = True, now()
            raise
        access.answered = now()

    def use(self, volume, turn):
        """It does not know that it has been replaced, and stops only two turns later."""

        def goes_on():
            is_recent = any(turn is each for each in self.turns[volume][-3:])
            return is_recent and not self.is_over.is_set()

        while goes_on():
            with contextlib.suppress(nbd.Error):
                client = self.connect(volume, turn.name)
                while goes_on():
                    self.access(client, turn)
            time.sleep(0.05)

    def hand_over(self, volume):
        with ThreadPoolExecutor(16) as pool:
            writers = []
            while not self.is_over.is_set():
                writers.append(pool.submit(self.use, volume, self.take(volume)))
                self.is_over.wait(random.uniform(0, 1))
        for writer in writers:
            writer.result()
        self.take(volume)

    def deal_faults(self, dice):
        rig, dealt = self.rig, []
        for server in dice.sample(range(5), dice.randint(1, 4)):
            daemon, process = rig.daemons[server], rig.pod.processes[server]
            faults = {
                "daemon dies": daemon.kill,
                "daemon pauses": daemon.pause,
                "daemon is cut off": lambda: rig.cut(server),
                "process dies": process.kill,
                "process pauses": process.pause,
            }
            for name in dice.sample(sorted(faults), dice.randint(1, 2)):
                faults[name]()
                dealt.append(name)
            time.sleep(dice.uniform(0, FAILOVER_S))
        index = dice.randrange(2)
        gateway = rig.gateways[index]
        dice.choice([gateway.kill, gateway.pause])()
        time.sleep(dice.uniform(0, FAILOVER_S))
        rig.mend()
        if not gateway.expected_up:
            (rig.folder / f"gateway-{index}.socket").unlink(missing_ok=True)
            gateway.start()
        gateway.resume()
        time.sleep(FAILOVER_S)
        return dealt


@pytest.fixture
def rig(make_pod, make_rig):
    return make_rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), HOMES, least_copies=None)


def test_each_writer_finds_what_the_last_was_promised(rig):
    run, dice, dealt = HandOvers(rig), random.Random(SEED), Counter()
    with ThreadPoolExecutor(len(HOMES)) as pool:
        volumes = [pool.submit(run.hand_over, volume) for volume in range(len(HOMES))]
        try:
            for _ in range(ROUNDS):
                dealt.update(run.deal_faults(dice))
        except BaseException:
            for program in rig.gateways + rig.daemons:  # Or clients wait for what nobody mends.
                program.release()
            raise
        finally:
            run.is_over.set()
        for volume in volumes:
            volume.result(PATIENCE_S)
    turns = [turn for each in run.turns for turn in each]
    outcomes = Counter(
        ("write" if a.number else "read", "refused" if a.is_refused else a.answered < inf)
        for turn in turns
        for a in turn.accesses
    )
    print(f"{len(turns)} turns, {dict(outcomes)}, {dict(dealt)}")
    pairs = [pair for each in run.turns for pair in itertools.pairwise(each)]
    assert [found for pair in pairs for found in violations(*pair)][:5] == []
    assert outcomes["write", True] and outcomes["write", "refused"]
