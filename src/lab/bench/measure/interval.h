#pragma once

#include <span>
#include <vector>

#include "base/time.h"

namespace tenure::bench {

struct Interval {
  Instant from;
  Instant until = kNever;  // The first instant after it.
  friend bool operator==(Interval, Interval) = default;
};

// In order, none empty, and no two touching.
using Intervals = std::vector<Interval>;

Intervals merged(std::vector<Interval> any);
Intervals without(const Intervals& these, const Intervals& those);
// Whether any of them has an instant from `first` to `last`, both included.
bool overlaps(const Intervals& intervals, Instant first, Instant last);
// The first instant, from `start` on, that lies in none of them.
Instant first_gap(const Intervals& intervals, Instant start);
// Opens or closes the last interval, unless it is so already. Times must not go back.
void mark(Intervals& intervals, bool inside, Instant at);

}  // namespace tenure::bench
