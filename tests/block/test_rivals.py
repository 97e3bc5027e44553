"""Clients race for volumes while their requests are held up, and daemons and gateways fail. What
they were told is then checked against writer_rules.py. For more of it:

    BLOCK_ROUNDS=100 BLOCK_SEED=7 ctest --preset release -R block-rivals
"""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from math import inf

import nbd
import pytest
from local_pod import PATIENCE_S
from rig import BUILD, TIMEOUT_MS, Disk, Rig, under
from test_faults import FAILOVER_S, ROUNDS, SEED
from test_one_volume import HOMES
from test_turns import Detour
from writer_rules import Opening, Preempt, Read, Record, Write, violations

VOLUMES = KEYLESS, PREEMPTED = range(2)
WRITERS = 3  # Of each volume.
now = time.monotonic


class Race:
    def __init__(self, rig):
        self.rig, self.dice = rig, random.Random(SEED)
        self.records = [Record() for _ in VOLUMES]
        self.numbers, self.is_over = itertools.count(1), threading.Event()
        detours = [Detour(host, self.hold_up).address for host in rig.hosts]
        self.gateways = [rig.uris, rig.other_uris, rig.start_gateway(daemons=detours)]

    def hold_up(self, data=None):
        time.sleep(self.dice.choice([0] * 12 + [0.002, 0.02, 0.2]))
        return data

    def open(self, volume, preempt=None):
        uri = self.dice.choice(self.gateways)[volume]
        opening = Opening(now(), preempt=preempt)
        disk = Disk(under(preempt.name, uri) if preempt else uri)
        opening.answered = now()
        return disk, opening

    def write(self, volume):
        """It goes on after an error, as the queue of a dead client does."""
        record = self.records[volume]
        issued = [preempt for preempt in record.preempts if preempt.name][-2:]
        disk, opening = self.open(volume, self.dice.choice([None, *issued, *3 * issued[-1:]]))
        for _ in range(self.dice.randint(1, 6)):
            self.hold_up()  # To a gateway, a slow client and a slow network look alike.
            write = Write(now(), connection=opening, number=next(self.numbers))
            record.writes.append(write)
            try:
                disk.write(write.number)
                write.answered = now()
            except nbd.Error as error:
                if error.errno != "EIO":
                    raise
                write.refused = now()
        self.is_over.wait(self.dice.uniform(0, 0.1))

    def read(self, volume):
        disk, _ = self.open(volume)
        while not self.is_over.wait(0.01):
            sent, number = now(), disk.read()
            self.records[volume].reads.append(Read(sent, now(), number))

    def preempt(self, volume):
        preempt = Preempt(now())
        self.records[volume].preempts.append(preempt)
        command = self.rig.begin_preempt(volume)
        name, complaint = command.communicate(timeout=PATIENCE_S)
        assert command.returncode == 0, complaint
        preempt.answered, preempt.name = now(), name.strip()
        self.is_over.wait(self.dice.uniform(0, 1))

    def repeat(self, act, volume):
        while not self.is_over.is_set():
            try:
                act(volume)
            except nbd.Error as error:  # Its gateway has died, which gives any error but this.
                assert error.errno != "EIO", error
                time.sleep(0.01)

    def deal_faults(self, dice):
        rig = self.rig
        for server in dice.sample(HOMES, dice.randint(1, 3)):
            daemon = rig.daemons[server]
            dice.choice([daemon.kill, daemon.pause, lambda: rig.cut(server)])()
            time.sleep(dice.uniform(0, FAILOVER_S / 2))
        index = dice.randrange(len(rig.gateways))
        gateway = rig.gateways[index]
        dice.choice([gateway.kill, gateway.pause])()
        rig.mend()
        if not gateway.expected_up:
            (rig.folder / f"gateway-{index}.socket").unlink()
            gateway.start()
        gateway.resume()
        time.sleep(FAILOVER_S)

    def run(self, is_enough):
        acts = [(act, v) for v in VOLUMES for act in [self.read, *WRITERS * [self.write]]]
        dice = random.Random(SEED)
        with ThreadPoolExecutor(len(acts) + 1) as pool, contextlib.ExitStack() as at_the_end:
            at_the_end.callback(self.is_over.set)
            clients = [pool.submit(self.repeat, *act) for act in [*acts, (self.preempt, PREEMPTED)]]
            deadline = now() + PATIENCE_S
            try:
                for turn in itertools.count():
                    if (turn >= ROUNDS and now() > deadline) or is_enough(turn):
                        break
                    self.deal_faults(dice)
            except BaseException:
                for gateway in self.rig.gateways:  # Or clients wait for faults that nobody mends.
                    gateway.release()
                raise
        for client in clients:
            client.result()

    def violations(self):
        return [found for record in self.records for found in violations(record)]

    def has_seen_enough(self):
        def has_both(record):
            winners = {write.connection for write in list(record.writes) if write.answered < inf}
            return len(winners) >= 10 and any(write.refused < inf for write in record.writes)

        return all(map(has_both, self.records)) and len(self.records[PREEMPTED].preempts) > 2


@pytest.fixture
def rig(make_pod, tmp_path):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS)
    rig = Rig(pod, tmp_path, len(VOLUMES) * [HOMES], least_copies=None)
    yield rig
    rig.stop()


def test_rivals_are_told_what_is_promised(rig):
    rig.start()
    rig.mend()
    race = Race(rig)
    race.run(lambda turn: turn >= ROUNDS and race.has_seen_enough())
    for record in race.records:
        done = sum(write.answered < inf for write in record.writes)
        print(f"{done} of {len(record.writes)} writes done, {len(record.reads)} reads,", end=" ")
        print(f"{len(record.preempts)} preempts")
    assert race.violations()[:5] == [] and race.has_seen_enough()


def test_that_fails_if_a_write_names_only_the_number_and_not_the_sequence(rig):
    rig.start(BUILD / "tests/block/block-daemon-without-sequence")
    rig.mend()
    race = Race(rig)
    race.run(lambda _: any("both" in found for found in race.violations()))
    assert any("both" in found for found in race.violations())


A, B, LATE = Opening(0, 1), Opening(0, 1), Opening(6, 7)
P = Preempt(4, 5, "0.1")


@pytest.mark.parametrize(
    "words, writes, reads, preempts",
    [
        (None, [Write(2, 3, A, 1), Write(2, inf, B, 2, 4), Write(8, 9, LATE, 3)], [], []),
        (None, [Write(2, inf, A, 1)], [Read(6, 7, 0), Read(8, 9, 1)], []),
        (None, [Write(2, inf, A, 1), Write(8, 9, Opening(6, 7, P), 2)], [Read(6, 7, 1)], [P]),
        ("nobody had", [Write(4, 5, A, 1)], [Read(2, 3, 1)], []),
        ("both", [Write(2, inf, A, 1), Write(3, 4, B, 2)], [Read(5, 6, 1)], []),
        ("came after", [Write(2, inf, A, 1), Write(8, 9, LATE, 2)], [Read(10, 11, 1)], []),
        ("came after", [Write(2, 3, A, 1)], [Read(4, 5, 0)], []),
        ("landed after", [Write(8, 9, LATE, 1)], [], [P]),
        ("landed after", [Write(2, inf, A, 1)], [Read(6, 7, 0), Read(8, 9, 1)], [P]),
        ("no reason", [Write(2, 3, A, 1), Write(8, inf, LATE, 2, 9)], [], []),
        ("no reason", [Write(2, inf, A, 1), Write(3, 4, B, 2), Write(8, inf, LATE, 3, 9)], [], []),
        ("no reason", [Write(8, inf, Opening(6, 7, P), 1, 9)], [], [P]),
    ],
)
def test_the_rules_tell_right_from_wrong(words, writes, reads, preempts):
    found = violations(Record(writes, reads, preempts))
    assert any(words in each for each in found) if words else found == []
