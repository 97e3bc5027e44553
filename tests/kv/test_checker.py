"""The check of linearizability agrees with a search of every order."""

import itertools
import math
import random

from linearizability import Call, violation


def has_an_order(calls):
    def is_legal(order):
        value = None
        for place, call in enumerate(order):
            value = call.value if call.is_write else value
            if call.value != value or any(later.ended < call.began for later in order[place:]):
                return False
        return True

    return any(map(is_legal, itertools.permutations(calls)))


def test_it_agrees_on_random_histories():
    draw, verdicts = random.Random(1), []
    for _ in range(3000):
        calls = []
        for number in range(6):
            began, is_write = draw.random(), number < 3
            value = number if is_write else draw.choice([None, 0, 1, 2, 0, 1, 2])
            is_open = is_write and draw.random() < 0.2
            calls.append(
                Call(is_write, value, began, began + (math.inf if is_open else draw.random()))
            )
        verdicts.append(has_an_order(calls))
        assert (violation(calls) is None) == verdicts[-1], calls
    assert 500 < sum(verdicts) < 2500
