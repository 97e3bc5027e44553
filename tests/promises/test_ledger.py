"""The ledger must catch each kind of wrong answer, or the other tests prove nothing."""

import pytest
import tenure_pb2 as pb
from ledger import Ledger


def tell(ledger, asked, epoch, outcome=pb.OUTCOME_DECIDED, value=(1, 0), began=None):
    answers = pb.Answers(outcomes=[outcome], epochs=[epoch], primaries=value[:1], tags=value[1:])
    ledger.after_call(
        began or ledger.before_call(), pb.ReadRequest(epoch=asked, shards=[0]), answers
    )


def test_two_values():
    ledger = Ledger()
    tell(ledger, 5, 5)
    with pytest.raises(AssertionError, match="decided both"):
        tell(ledger, 5, 5, value=(2, 0))


def test_a_value_that_nobody_proposed():
    with pytest.raises(AssertionError, match="nobody proposed"):
        tell(Ledger(), 5, 5, value=(1, 9))


def test_undecided_after_decided_but_not_alongside_it():
    ledger = Ledger()
    earlier = ledger.before_call()
    tell(ledger, 5, 5)
    tell(ledger, 5, 5, pb.OUTCOME_UNDECIDED, began=earlier)
    with pytest.raises(AssertionError, match="undecided again"):
        tell(ledger, 5, 5, pb.OUTCOME_UNDECIDED)


def test_a_stale_newest_epoch():
    ledger = Ledger()
    tell(ledger, 0, 5)
    with pytest.raises(AssertionError, match="went back"):
        tell(ledger, 0, 4)
