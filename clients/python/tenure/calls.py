"""A call that outlives its servers."""

import time
from typing import Any, TypeVar

import grpc

from . import tenure_pb2 as pb
from .hedged_requests import HedgedRequests
from .link import Link
from .stay import TRANSPORT_ERRORS, Stay
from .values import Error

_Response = TypeVar("_Response")
# While some servers turn the client away and the rest are silent, a call waits so long for those.
_PATIENCE_WHEN_REJECTED_S = 3.0
# These say that a try did nothing. Another server, or this one earlier, may have taken the call.
_OF_ONE_TRY = grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNIMPLEMENTED


class Calls:
    """Repeats each call at the link's next server, until it is answered or its time is up."""

    def __init__(self, link: Link, timeout: float) -> None:
        self._link = link
        self._timeout = timeout
        self._hedged_requests = HedgedRequests(link)

    def call(
        self, name: str, request: Any, response: type[_Response], deadline: float | None = None
    ) -> _Response:
        deadline = deadline or time.monotonic() + self._timeout
        answer = self._call_until(deadline, name, request, response)
        self._hedged_requests.improve(name, request, answer, deadline)
        return answer

    def _call_until(
        self, deadline: float, name: str, request: Any, response: type[_Response]
    ) -> _Response:
        is_repeat = was_denied = False
        while time.monotonic() < deadline:
            stay = self._await_server(deadline, is_repeat)
            try:
                with stay.call(name, request, response, deadline - time.monotonic()) as future:
                    if is_repeat:
                        stay.note_repeat(future)
                    answer: _Response = future.result()
                if is_repeat and isinstance(answer, pb.Answers):
                    _withdraw_refusals(answer)
                if is_repeat and isinstance(answer, pb.ChangeResponse):
                    _allow_for_earlier_try(answer)
                return answer
            except grpc.FutureCancelledError:
                is_repeat = True
            except grpc.RpcError as error:
                # One server may have missed a change of tokens. Pings tell which know this one, but
                # not its role.
                if error.code() == grpc.StatusCode.PERMISSION_DENIED and not was_denied:
                    was_denied = True
                elif error.code() in TRANSPORT_ERRORS:
                    is_repeat = True
                elif is_repeat and error.code() in _OF_ONE_TRY:
                    raise after_earlier_try(error.details()) from None
                elif error.code() != grpc.StatusCode.UNAUTHENTICATED:
                    raise Error(error.code(), error.details()) from None
                stay.end()
        raise Error(grpc.StatusCode.DEADLINE_EXCEEDED, "no answer came in time")

    def _await_server(self, deadline: float, is_repeat: bool) -> Stay:
        while True:
            try:
                left_s = deadline - time.monotonic()
                return self._link.stay(min(left_s, _PATIENCE_WHEN_REJECTED_S))[0]
            except Error as error:
                if error.code != grpc.StatusCode.DEADLINE_EXCEEDED:
                    raise
                # Not if some server may have taken it: the caller would conclude that it did nothing.
                if (rejection := self._link.servers.rejection) and not is_repeat:
                    raise Error(rejection.code, rejection.message) from None
                if time.monotonic() >= deadline:
                    raise


def after_earlier_try(denial: str) -> Error:
    why = f"an earlier try may have been taken; the last got: {denial}"
    return Error(grpc.StatusCode.UNAVAILABLE, why)


def _withdraw_refusals(answers: pb.Answers) -> None:
    """An earlier try may lie in a paused process, and be taken once the cause has passed."""
    for place, outcome in enumerate(answers.outcomes):
        if outcome == pb.OUTCOME_REFUSED:
            answers.outcomes[place] = pb.OUTCOME_UNAVAILABLE


def _allow_for_earlier_try(answer: pb.ChangeResponse) -> None:
    """It may yet be taken. Or it may be what overtook this one, and must not be made again."""
    answer.overtaken = False
    if answer.verdict == pb.ChangeResponse.REFUSED:
        answer.verdict = pb.ChangeResponse.UNAVAILABLE
