#include "lab/bench/measure/interval.h"

#include <algorithm>

namespace tenure::bench {
namespace {

Intervals::const_iterator first_ending_after(const Intervals& intervals, Instant instant) {
  return std::ranges::upper_bound(intervals, instant, {}, &Interval::until);
}

}  // namespace

Intervals merged(std::vector<Interval> any) {
  std::ranges::sort(any, {}, &Interval::from);
  Intervals result;
  for (const Interval& next : any) {
    if (next.from >= next.until) continue;
    if (result.empty() || result.back().until < next.from) result.push_back(next);
    result.back().until = std::max(result.back().until, next.until);
  }
  return result;
}

Intervals without(const Intervals& these, const Intervals& those) {
  Intervals result;
  for (Interval rest : these) {
    for (auto hole = first_ending_after(those, rest.from);
         hole != those.end() && hole->from < rest.until; ++hole) {
      if (rest.from < hole->from) result.push_back({rest.from, hole->from});
      rest.from = hole->until;
    }
    if (rest.from < rest.until) result.push_back(rest);
  }
  return result;
}

bool overlaps(const Intervals& intervals, Instant first, Instant last) {
  const auto next = first_ending_after(intervals, first);
  return next != intervals.end() && next->from <= last;
}

Instant first_gap(const Intervals& intervals, Instant start) {
  const auto next = first_ending_after(intervals, start);
  return next != intervals.end() && next->from <= start ? next->until : start;
}

void mark(Intervals& intervals, bool inside, Instant at) {
  const bool open = !intervals.empty() && intervals.back().until == kNever;
  if (inside == open) return;
  if (open && intervals.back().from == at) {
    intervals.pop_back();
  } else if (open) {
    intervals.back().until = at;
  } else if (!intervals.empty() && intervals.back().until == at) {
    intervals.back().until = kNever;
  } else {
    intervals.push_back({at});
  }
}

}  // namespace tenure::bench
