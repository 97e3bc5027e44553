"""The replica library's C functions, called by a user who never rests or who makes mistakes."""

import ctypes
import mmap
import select
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import test_replica
from local_pod import PATIENCE_S
from tenure import replica_abi as abi
from tenure.tenure_pb2 import ServeEvent, ServeResponse

installed = test_replica.installed
DONE = 0


class User:
    """Server 0's daemon, with the only copy of shard 0. It finishes each job at once."""

    def __init__(self, installed, address, token=""):
        self.library = library = abi.load(installed / "lib/libtenure-replica.so")
        self.options = abi.Options(abi.LinkOptions(address.encode(), 0, 60_000, token.encode()))
        self.handle = library.tenure_replica_open(ctypes.byref(self.options))
        # Edges are the strictest way to wait: a descriptor that merely stays readable gives none.
        self.edges = select.epoll()
        self.edges.register(self.use("fd"), select.EPOLLIN | select.EPOLLET)

    def use(self, function, *arguments):
        return getattr(self.library, f"tenure_replica_{function}")(self.handle, *arguments)

    def turn(self):
        """Yields the actions until tenure_replica_next returns 0."""
        action = abi.Action()
        while (got := self.use("next", ctypes.byref(action))) > 0:
            if action.kind >= abi.Do.WRITE:
                self.use("finish", action.id, b"", 0, True)
            yield action
        assert got == 0, self.use("error")

    def wait(self):
        assert self.edges.poll(PATIENCE_S)

    def write(self):
        """Until one is done."""
        self.use("write", 1, 0, b"x", 1)
        while True:
            outcomes = [action.outcome for action in self.turn() if action.kind == abi.Do.ANSWER]
            if outcomes == [DONE]:
                return
            self.wait()
            if outcomes:
                self.use("write", 1, 0, b"x", 1)


@pytest.fixture
def user(installed, make_pod):
    pod = make_pod(shards=1)
    pod.cli("shards", "0=0")
    user = User(installed, pod.json["servers"][0]["grpc"], pod.json["token"])
    user.write()
    yield user
    user.use("close")


def test_next_returns_0_though_every_answer_brings_more_work(user):
    user.use("write", 1, 0, b"x", 1)
    answers = 0
    while answers < 1000:
        for count, action in enumerate(user.turn()):
            assert count < 20, "the user gets no turn to read its sockets"
            if action.kind == abi.Do.ANSWER:
                assert action.outcome == DONE
                answers += 1
                user.use("write", 1, 0, b"x", 1)
        user.wait()


@pytest.mark.parametrize("mistake", ["twice", "unknown"])
def test_a_job_that_is_not_open_is_logged_and_finishes_no_other(user, mistake):
    def next_job():
        user.use("write", 1, 0, b"x", 1)
        action = abi.Action()
        while user.use("next", ctypes.byref(action)) == 0 or action.kind != abi.Do.WRITE:
            assert action.kind != abi.Do.ANSWER
        return action.id

    first = next_job()
    user.use("finish", first, b"", 0, True)
    assert [action.kind for action in user.turn()] == [abi.Do.ANSWER]
    second = next_job()
    user.use("finish", first if mistake == "twice" else 1 << 31, b"", 0, True)
    (said,) = [ctypes.string_at(action.data, action.size) for action in user.turn()]
    assert b"is no open job" in said
    user.use("finish", second, b"", 0, True)
    assert [(action.kind, action.outcome) for action in user.turn()] == [(abi.Do.ANSWER, DONE)]


def test_next_returns_0_in_the_midst_of_a_large_batch_and_loses_no_action(user):
    calls = range(20_000)
    for call in calls:
        user.use("read", call, 1, b"", 0)
    answered = []
    while len(answered) < len(calls):
        of_turn = [action.id for action in user.turn() if action.kind == abi.Do.ANSWER]
        assert len(of_turn) <= 4096
        answered += of_turn
        user.wait()
    assert answered == list(calls)


def test_a_second_stamp_of_one_shard_ends_the_replica(user):
    user.use("load", 0, ctypes.byref(abi.Stamp(1)))
    assert user.use("next", ctypes.byref(abi.Action())) == -1
    assert b"shard 0 is loaded twice" in user.use("error")


def test_an_action_may_have_more_bytes_than_an_int_counts():
    pages = mmap.mmap(-1, 1 << 31, flags=mmap.MAP_PRIVATE)
    pages[-3:] = b"end"
    taken = abi.bytes_at(ctypes.addressof(ctypes.c_char.from_buffer(pages)), len(pages))
    assert (len(taken), taken[-3:]) == (len(pages), b"end")


def test_an_event_that_names_an_impossible_server_ends_the_replica(installed):
    def serve(requests, _):
        event = ServeEvent(kind=ServeEvent.DEAD, server=4_000_000_000)
        yield ServeResponse(events=[event], resume=b"r").SerializeToString()
        list(requests)

    methods = {"Serve": grpc.stream_stream_rpc_method_handler(serve)}
    handler = grpc.method_handlers_generic_handler("tenure.v1.Tenure", methods)
    process = grpc.server(ThreadPoolExecutor(), [handler])
    port = process.add_insecure_port("127.0.0.1:0")
    process.start()
    try:
        user = User(installed, f"127.0.0.1:{port}")
        while (got := user.use("next", ctypes.byref(abi.Action()))) >= 0:
            if got == 0:
                user.wait()
        assert b"a server that no pod can have" in user.use("error")
        user.use("close")
    finally:
        process.stop(0)
