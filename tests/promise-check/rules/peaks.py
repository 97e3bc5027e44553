"""An index of numbers that only rise."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from math import inf


class Peaks:
    """By key, the highest number that anyone had been told before a given time."""

    def __init__(self, reports):
        by_key = defaultdict(list)
        for key, time, number in reports:
            by_key[key].append((time, number))
        self.times, self.peaks = defaultdict(list), defaultdict(lambda: [0])
        for key, pairs in by_key.items():
            pairs.sort()
            self.times[key], self.peaks[key] = [t for t, _ in pairs], list(
                accumulate((n for _, n in pairs), max, initial=0)
            )

    def before(self, key, time):
        return self.peaks[key][bisect_left(self.times[key], time)]

    def reached(self, key, number):
        index = bisect_left(self.peaks[key], number) - 1
        return self.times[key][index] if 0 <= index < len(self.times[key]) else inf
